# An asynchronous or unseen call of over 256 pages or parts can tear

**Found by** the review of the design, a model.

**How it showed.** A reader saw two versions in an unaligned write of 1 MiB through io_uring.

**Cause.** As in [A8](A8-vectored-calls-tear.md). No request says that another of its call follows.

**Why it stays.** An asynchronous overwrite lets go of the inode's lock before its pieces are answered (`fuse_direct_IO` in `fs/fuse/file.c`), so not even that shows its end. An unseen synchronous write could hold the write lease, at three commits for every write of a sidecar; only appends do. A read holds no lock at all.

**What is mended.** One unaligned buffer gives itself away: its first request lacks only part of a page of 1 MiB. For a caller outside the PID namespace such a request now takes the write lease, and keeps it through the next. That costs two commits more for each unaligned write of 1 MiB or more there, and was not timed. The first try ended the hold by the bytes written, which added up over a caller's successive calls, and so let go between two pieces.

**Two more designs, built.** Every unseen write took the write lease, and kept it until the inode's lock had passed on. The marked test still failed, within three changes. It did too when the mount looked the call up in the caller's io_uring ([A13](A13-unseen-flags.md)) and treated it as it does one of `io_submit`. In both, the lock is free before the pieces have been handled. To make the whole write from the ring's buffer at whichever piece comes first was not built.

**What was passed over**, by reasoning. The second piece of an asynchronous write can be handled first, so every small unseen write would have to wait until all earlier requests had been looked at. A read's second piece cannot be told from a new call: the version of the first would be stale for a new call, and an error would end the old one short, which programs take for the end of the file.

**Larger requests** fix it from Linux 6.13. The mount asks for 2,304 pages in a request, which hold any call of 1 MiB in 1,024 parts. The kernel grants no more than `fs.fuse.max_pages_limit`, so the package raises that from 256 at each boot.
It is the whole machine's setting, and lets every FUSE server there ask for as much. A mount keeps the number that it began with, also through a remount. The cost was not timed.

This ran in an emulated guest with Linux 7.3. With the limit at 256, the marked test tore within two changes in three runs of four. With the package's setting, none of 90 changes tore in seven runs.
An eighth run timed out while other tests had the guest's processors, and the mount said that a node did not answer. The cause was not proven. Only an unaligned write was tried, and no read or vector.

**Test.** `mount.TestAnUnalignedWriteFromOutsideThePIDNamespaceIsOneStep`. `TestAnUnalignedWriteThroughIOUringIsOneStepWithLargeRequests` runs where the limit has been raised. The way round is aligned buffers, and at most 256 pages in a call.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Ext4 tore 13% of reads of 1 MiB that raced a write, and 9% with `O_DIRECT`. The unbuilt design, which writes the whole call from the ring's buffer, is ruled out by [U1](U1-unseen-read-into-a-mapping.md)'s third: a program may clear the ring's entry once it is submitted, and a wrong match would store another call's bytes. The marked test showed the tear only by luck, and is deleted.
