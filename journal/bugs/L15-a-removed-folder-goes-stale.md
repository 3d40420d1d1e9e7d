# A removed folder that is open, or is a working directory, goes stale after two minutes

**Found by** a tester of the fixes to names and open files, a model.

**How it showed.** A job sat in a folder that another worker removed. `fstat` and `../file` worked at first, and gave ESTALE from about 140 s on. On a local disk they go on working.

**Cause.** The mount is not told of a working directory, and keeps no state for an open folder, so the owner purges the inode.

**Fix.** None yet.

**Test.** `mount.TestAnOpenFolderOutlivesItsName` is expected to fail.

**Cost.** None.

**Thought through, and not built.** Holding the folders that the kernel will not forget, as L6 does for files, would hold each folder of every search path, since an absent name pins its folder. With some hundreds on each of 4,000 workers that is about 60,000 more requests a second. What is left to try is for the mount to answer for a purged folder itself: it is empty, and the mount has its last attributes.
