# After a remount, a page fault waited for thousands of other files

**Found by** a model that asked why the reproduction of [K2](K2-many-mapped-files-kill-the-mount.md) took minutes.

**How it showed.** With 12,000 files mapped for writing, on four busy processors, the first fault of 21 jobs in 24 took over 10 s, and one took 18.

**Cause.** A successor writes back and drops the pages of every such file, 256 at a time since the fix of K2. A fault waits for its own file's drop, wherever that is in the queue.

**Fix.** A drop that a fault, a change or another mount waits for may take one of 64 other turns. In the same run the slowest call then took 4.9 s.

**Test.** `mount.TestADropThatAFaultWaitsForPassesTheOthers`.

**Cost.** Up to 64 threads more. The run as a whole is no quicker: the mount spends a third of its time renewing 12,000 write leases one by one.
