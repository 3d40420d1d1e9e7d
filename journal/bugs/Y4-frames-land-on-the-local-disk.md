# Y4: after a mount by hand had ended, frames went to the worker's own disk (open in part)

**Found by** a reviewer of the documents, a model. X4 is the same for a folder that was not empty.

**How it showed.** After `shoal mount --detach` and then an unmount or a reboot, a job wrote to the bare folder with no error. Under fstab it could still do so in subfolders that were there already.

**Cause.** `--protect-folder` was on only for fstab and the service, and covered only the top folder.

**Fix.** It is on by default. [The design](../bare-folder.md#how-far-the-protection-goes) says how far it goes in each case.

**Cost.** After a mount by root outside the temporary folders, `rmdir` needs `chattr -i` first. Any other mount point loses its write permission.

**What is open.** A mount by hand on a folder that has files only warns, so jobs can still write there once it has ended. Such a folder may have been named by mistake, and protection would make all that is in it immutable.

**Test.** `cli.TestScripts/fstab`, and for the open part `mount.TestAMountByHandProtectsAFolderThatHasFiles`, marked as expected to fail.
