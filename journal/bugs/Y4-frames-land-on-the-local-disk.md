# Y4: after a mount by hand had ended, frames went to the worker's own disk

**Found by** a reviewer of the documents, a model. X4 is the same for a folder that was not empty.

**How it showed.** After `shoal mount --detach` and then an unmount or a reboot, a job wrote to the bare folder with no error. Under fstab it could still do so in subfolders that were there already.

**Cause.** `--protect-folder` was on only for fstab and the service, and covered only the top folder.

**Fix.** It is on by default. [The design](../bare-folder.md#how-far-the-protection-goes) says how far it goes in each case.

**Cost.** After a mount by root outside the temporary folders, `rmdir` needs `chattr -i` first. Any other mount point loses its write permission.

**A folder that has files** at first got only a warning. It may have been named by mistake, so the mount must not make all of it immutable, nor even take its write permission, which would break `/tmp`.
The mount is now refused until its user empties the folder, or gives `--protect-folder` with either value. A script that mounts over files must thus choose. Over a dead mount of Shoal it still only warns, since that choice has been made, and jobs are waiting.

**Test.** `cli.TestScripts/fstab`.
