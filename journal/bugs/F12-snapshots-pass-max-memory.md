# F12: a walk of `.snapshots` took a mount past `--max-memory`

**Found by** a tester, a model.

**How it showed.** `du` over 100 snapshots of 10,000 files took a mount of 128 MiB to 260 MiB, where the tester stopped it.

**Cause.** The mount counted only the inodes of the live tree when it asked the kernel to forget some.

**Fix.** Those of snapshots count too, and give their share.

**Cost.** A walk of a snapshot now pushes live inodes out of the kernel's cache, as a walk of the live tree does.

**Test.** `mount.TestAMountWithLittleMemoryHasTheKernelForgetIdleFiles`. Without the fix, 205 inodes stay where there is room for 40.
