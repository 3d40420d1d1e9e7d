# After a failover the kernel kept a size of 64 TiB

**Found by** the review of the code, a model.

**How it showed.** Long after service was back, `FIONREAD` and the offset after an append were wrong, and `RWF_APPEND` failed.

**Cause.** A lapse raises the size out of reach, and it was lowered only when a fill or a `stat` needed that.

**Fix.** The watch of open files lowers it as soon as the lease is back. A file that has never had pages needs no lease on them for that.

**What failed first.** Lowering always took a lease on the pages, which for a file opened `O_RDWR` is the write lease ([L10](L10-reader-breaks-a-lock.md)).

**Test.** `mount.TestALapseHidesNoAppendAndLeavesNoWrongSize`.

**Cost.** One call of the mount's own for each open file after a failover, 32 at a time.
