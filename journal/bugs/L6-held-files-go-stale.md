# An open FIFO or an `O_PATH` descriptor went stale minutes after its unlink

**Found by** the review of the code, a model.

**How it showed.** A job opened a FIFO and removed its name, and held an `O_PATH` descriptor of a file that another mount replaced, as a container's bind mount of one file does. After three minutes both gave ESTALE.

**Cause.** The kernel opens such things without a request, so the mount never told the owner that they were in use.

**Fix.** All that shows is that the kernel keeps the inode, but it also keeps those that are only cached. So every 10 s the mount asks it to forget the files that nobody has looked up since the last time, and holds open those that it keeps. Special files are held for as long as the kernel knows them.

**Test.** `mount.TestFilesThatTheKernelHoldsWithoutARequestOutliveTheirNames`, which also demands that a file that is only cached is purged.

**Cost.** The kernel's pages of a closed file now go after 10 to 20 s without use, so a program that starts less often is read again from the mount's cache. Not measured.

**Left.** Only Linux 6.18 and later can be asked to forget an inode. Earlier kernels are L19.

**What a tester then found** (a model, trying to break this fix). Four remounts 25 s apart lost a held file, 5 times of 6: each successor needed three sweeps to find it again, and two rounds to tell the owner. A successor now holds every file that the kernel knows, at once, until its sweeps have told them apart. `TestFilesThatTheKernelHoldsOutliveRestarts` shows it. Folders are L15.
