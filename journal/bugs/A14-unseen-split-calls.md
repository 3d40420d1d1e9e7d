# An asynchronous or unseen call of over 256 pages or parts can tear (open)

**Found by** the review of the design, a model.

**How it showed.** A reader saw two versions in an unaligned write of 1 MiB through io_uring.

**Cause.** As in [A8](A8-vectored-calls-tear.md). No request says that another of its call follows.

**Why it stays.** An asynchronous overwrite lets go of the inode's lock before its pieces are answered (`fuse_direct_IO` in `fs/fuse/file.c`), so not even that shows its end. An unseen synchronous write could hold the write lease, at three commits for every write of a sidecar; only appends do. A read holds no lock at all.

**Test.** `mount.TestAWriteThroughIOUringThatTheKernelSplitsIsOneStep`, marked as expected to fail. The way round is aligned buffers, and at most 256 pages in a call.
