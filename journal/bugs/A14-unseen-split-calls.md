# An asynchronous or unseen call of over 256 pages or parts can tear (open)

**Found by** the review of the design, a model.

**How it showed.** A reader saw two versions in an unaligned write of 1 MiB through io_uring.

**Cause.** As in [A8](A8-vectored-calls-tear.md). No request says that another of its call follows.

**Why it stays.** An asynchronous overwrite lets go of the inode's lock before its pieces are answered (`fuse_direct_IO` in `fs/fuse/file.c`), so not even that shows its end. An unseen synchronous write could hold the write lease, at three commits for every write of a sidecar; only appends do. A read holds no lock at all.

**What is mended.** One unaligned buffer gives itself away: its first request lacks only part of a page of 1 MiB. For a caller outside the PID namespace such a request now takes the write lease, and keeps it through the next. That costs two commits more for each unaligned write of 1 MiB or more there, and was not timed. The first try ended the hold by the bytes written, which added up over a caller's successive calls, and so let go between two pieces.

**Two more designs, built.** Every unseen write took the write lease, and kept it until the inode's lock had passed on. The marked test still failed, within three changes. It did too when the mount looked the call up in the caller's io_uring ([A13](A13-unseen-flags.md)) and treated it as it does one of `io_submit`. In both, the lock is free before the pieces have been handled. To make the whole write from the ring's buffer at whichever piece comes first was not built.

**What was passed over**, by reasoning. The second piece of an asynchronous write can be handled first, so every small unseen write would have to wait until all earlier requests had been looked at. A read's second piece cannot be told from a new call: the version of the first would be stale for a new call, and an error would end the old one short, which programs take for the end of the file.

**Larger requests** have not been tried. From Linux 6.13 a request could hold all the pages of a call of 1 MiB, but only if `fs.fuse.max_pages_limit` is raised from 256. That is the whole machine's setting, and we had no virtual machine with such a kernel.

**Test.** `mount.TestAnUnalignedWriteFromOutsideThePIDNamespaceIsOneStep`. `mount.TestAWriteThroughIOUringThatTheKernelSplitsIsOneStep` is marked as expected to fail. The way round is aligned buffers, and at most 256 pages in a call.
