# A revoked read-only mount's reads said EROFS

**Found by** the tester of the clients, a model.

**How it showed.** Every refused call, 3,845 of 3,845, gave EROFS where the manual promises EACCES.

**Cause.** The client turned every denial into EROFS if its credential was read-only. Changes are refused with EROFS before they are sent, so that case only ever met reads.

**Fix.** The case is deleted.

**Test.** `fsclient.TestARevokedReadOnlyClientIsDeniedItsReads`.

**Cost.** None.
