# A removed folder that is open, or is a working directory, went stale after two minutes

**Found by** a tester of the fixes to names and open files, a model.

**How it showed.** A job sat in a folder that another worker removed. `fstat` and `../file` worked at first, and gave ESTALE from about 140 s on. On a local disk they go on working.

**Cause.** The mount is not told of a working directory, and keeps no state for an open folder, so the owner purges the inode.

**Fix.** The mount answers for a purged folder itself (`frontend/mount/purged.go`). It has no names, takes none, and has its last attributes with no links. A successor reads those from the kernel.

**Passed over.** Holding the folders that the kernel will not forget, as L6 does for files, would hold each folder of every search path, since an absent name pins its folder. With some hundreds on each of 4,000 workers that is about 60,000 more requests a second.

**Test.** `mount.TestAnOpenFolderOutlivesItsName`, also across a crash.

**Cost.** A request about a folder that fails with ESTALE asks once more whether that exists. A purged folder's mode, owner and extended attributes cannot be changed, nor the last read: those calls give ENOENT.
A mount without root still gives ESTALE for one that it has only from a predecessor, since it cannot open a folder by its handle.
