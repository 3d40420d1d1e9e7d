# D23: a salvage takes a file out of publishing

**Found by** a tester, a model, on real processes.

**How it showed.** A salvage cut some files in a folder for publishing. They were written again in place and made read-only, and could still be overwritten.

**Cause.** To make such a file writable, the salvage cleared all of its fixity.

**Fix.** It keeps the part that makes the file immutable once it is read-only.

**Cost.** None.

**Test.** `fsck.TestAFileThatASalvageHasCutCanBePublishedAgain`.
