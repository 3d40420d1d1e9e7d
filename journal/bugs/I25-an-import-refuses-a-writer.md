# I25: an import can make an open in its source fail with EAGAIN

**Found by** the fixer of [I8](I8-a-torn-file-from-one-long-write.md), and by a tester, both models.

**How it showed.** A loop opened one file with `O_WRONLY|O_NONBLOCK` beside 60 imports of it, and 31 of 1.4 million opens failed. An ordinary open only waits.

**Cause.** The import learns whether a file has a writer by taking a read lease, which it gives back with its next system call.

**What was tried.** A script tried `fdatasync` in the lease's place, since a write-back makes the next store to a mapping stamp the file. That held on ext4, but not on tmpfs. And beside a direct write of 256 MiB it read an old byte in one of five runs, after which no time moved.
So an import could again keep old bytes, which is worse.

A small program then searched the descriptors and mappings in `/proc`, beside the lease. Both found an ordinary writer. Only the lease found one outside the search's PID namespace, or a loop device.
With 300 processes of 40 descriptors each, on busy processors, a search took 390 ms and the lease 10 µs. So this too would trade a rare error for old bytes.

**Fix.** The lease is gone, and each of the three gaps above has its own answer. A job has the kernel write a file back before it reads that, so the next store to a mapping stamps it. A file on tmpfs never gets a fingerprint. Nor does one that has changed within two minutes and a second for each MiB, which covers a direct write that is under way.

That time is a guess, which is why this was not built at first. It is wrong only if one direct write stalls for longer, and the import reads the file meanwhile without stalling too. The seek of I8 still waits for a buffered write of any length.
In return it needs no ownership of the file, and also covers a fresh file on a network mount, where the lease told nothing. The new test showed that the lease had also missed a mapping on an overlay.

**Tests.** `transfer.TestACopyRefusesNoWriterOfItsSource`, `TestAMappingInMemoryOrOnAnOverlayIsNoticedToo` and `TestAFileIsComparedAgainWhileADirectWriteMayBeUnderWay`.

**Cost.** The next run compares the files that were fresh, and every run compares those of a tmpfs. Each file that is read takes one system call in place of two. That is reasoned, not timed.

**A regression.** A tester, a model, showed that a `volatile` overlay ignores the write-back, so a repeat kept old bytes. No file of an overlay now gets a fingerprint, and every run compares them. The test of mappings covers that.
