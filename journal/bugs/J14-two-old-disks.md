# Old copies of two zones' disks can lose acknowledged writes unseen

**Found by** the documents of 0.2.0, which admit it.

**How it showed.** Both disks that have a record come back as they were before it, and the third replica never heard of it. The takeover goes on without it. A log file that is deleted, or zeroed whole, on both disks does the same.

**Cause.** Nothing that is left differs from a run in which the record was never written.

**Fix.** None for the loss, which is beyond the fault model. It is noticed if any replica knows of a later commit, and the shard then waits for a salvage. [No number is used twice](J6-positions-given-out-twice.md) either way.

**Test.** `journal.TestOldCopiesOfBothHoldersDisksAreNoticed`, which is marked as expected to fail.

**Cost.** None.

**What failed, or was passed over.** The watermarks in the bucket could show all but the last few seconds of such a loss. They count records that are not committed yet, so they would need a field more, and each takeover after a power cut a read. That has not been tried.
