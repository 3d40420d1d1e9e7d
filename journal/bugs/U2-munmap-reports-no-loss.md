# `munmap` after `close` reports no loss of stores (open)

**Found by** the review of the design, a model.

**How it showed.** A job closed its descriptor, stored, and unmapped during a cut in which another mount took the file. It exited with 0.

**Cause.** `fuse_vma_close` in `fs/fuse/file.c` returns nothing, and the RELEASE that follows is not waited for.

**Why it stays.** No call is left that could fail. Holding the write-back would only delay the 0, and make the job unkillable. A signal would have to be sent before anyone knows whether the stores will be lost, and a write-back names no process. Never closing a silent mount's lease would let one dead worker block a file until it is evicted. The mount logs the loss.

**A second design, built.** Hold the write-back through the cut, so that `munmap` waits, and send SIGBUS to the process that had filled the pages if the owner then refuses them. The marked test passed. But a job that was killed in its `munmap` was still there 12 s later, and would be for the whole cut. And in the test of a cut-off mount's stores the signal killed a process that was about to get its EIO from `fsync`. That breaks two promises to mend the edge of a third, so it was not kept.

**A third design**, by reasoning. Lose nothing: once the cut ends, write the bytes that the job has changed, wherever no other mount has. But other workers have read the file without them by then, and the job has long exited. Its stores could land on the frame of its rerun, which is worse than their loss. A local disk does not report a failed write-back at `munmap` either.

**A fourth design** would signal only a thread that is seen in `munmap`, and so need no guess. An experiment rules it out. A job stored to five files, and its worker was cut off for 4 s, so the lapse wrote the pages back. Both processes of the mount were then stopped, and all five calls of `munmap` returned 0 in 0.25 ms. So the call waits for nothing of the mount's.

Nor can the mount end the job at the lapse. Another worker read two of the files, which lost their stores, and the other three kept theirs. Whether a store is lost is decided after the job may have exited, by a worker that it cannot hear. Only never taking a silent worker's lease away would end this, and each dead worker would then bar its files until an operator acts.

**Test.** `mount.TestUnmappingAfterACloseConfirmsNoLostStore`, marked as expected to fail. The way round is `msync` before `munmap`.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. A failed ext4 also let `munmap` succeed. Only deleting `--writable-mappings` would end it, and that was turned down.
