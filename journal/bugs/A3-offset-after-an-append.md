# The offset after an append was wrong, even under a lock

**Found by** the review of the code, a model.

**How it showed.** Two workers took turns under `flock` to append to a pack file opened `O_WRONLY`, and noted wrong offsets.

**Cause.** The kernel takes the offset from its own size, which was leased only for readers.

**Fix.** Every handle leases the size. The offset stays a guess if two mounts append at the same moment, since the kernel has chosen it before it asks.

**Test.** `mount.TestEveryOpenFileKeepsItsSize`.

**Cost.** Create, write and close went from 1.5 to 2.1 ms. A change of size waits for every other mount that has the file open.
