# Appends by `RWF_APPEND` overwrote each other

**Found by** the review of the code, a model.

**How it showed.** Two mounts that appended with `pwritev2(RWF_APPEND)` lost 199 records of 400. `RWF_NOAPPEND` appended. An exclusive lock from `SEEK_END` had two holders.

**Cause.** A WRITE carries the descriptor's flags and not the call's (`fuse_write_flags` in `fs/fuse/file.c`), so such an append looked like a write at the kernel's size. That size was kept right only for files that were open for reading.

**Fix.** The mount reads the flags from the caller's system call in `/proc`, or from its iocb for AIO, and knows the numbers of 32-bit programs ([whole-calls.md](../whole-calls.md)). Every open file keeps its size. For io_uring and for unseen callers the flags stay unknown: their appends by flag are right unless two mounts race.

**What failed first.** Refusing a write at the kernel's end of file would break workers that write parts of one file. Trying the look in a loop made each io_uring write take 103 ms, since its worker is in no call. The first version believed any call that it saw ([A9](A9-aio-write-lands-at-the-end.md)).

**Test.** `mount.TestAppendsOfEveryKindStayWhole`, `mount.TestAWriteCanDeclineToAppend`, `mount.TestEveryOpenFileKeepsItsSize`.

**Cost.** One look in `/proc` for each write. Not measured.
