# Before Linux 6.18, a removed file that only an `O_PATH` descriptor or a bind mount holds goes stale

**Found by** the authors, models, as what the fix of L6 leaves.

**How it showed.** With the notification that such kernels lack left out, the file gave ESTALE two minutes after its removal.

**Cause.** The kernel opens these without a request, and cannot be asked to forget the inodes that it only caches. So the two cannot be told apart.

**Fix.** None. Holding every inode that the kernel knows would keep each deleted frame in the bucket for as long as any of thousands of workers had it cached. Invalidating the file's name would make the kernel drop a cached inode, but it also detaches a mount on that name (`fuse_reverse_inval_entry`), and the mount does not know every name that a file was found by.

**Test.** `mount.TestFilesThatAnOlderKernelHoldsOutliveTheirNames` is expected to fail.

**Cost.** None.
