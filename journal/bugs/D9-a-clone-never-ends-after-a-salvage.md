# D9: after a salvage, the clone of a large file never ends

**Found by** a reviewer, a model. A tester, a model, repeated it on real processes.

**How it showed.** After any salvage, the clone of an older file of over 4 GiB used a full core. In 30 s it made over 2,000 nameless files, and its node grew from 110 to 430 MiB or more.

**Cause.** A salvage raises the version that each file shows. The private mark was filed under the raised version, but its view showed the stored one, which the client then asked for.
The owner found no such mark and answered EBUSY, and the client began again without bound.

**Fix.** The view of a private mark raises versions as the live one does. The client begins a file at most eight times, and the job then fails with the file's path.

**Cost.** None.

**Test.** `trees.TestALargeFileIsClonedAfterASalvage`.
