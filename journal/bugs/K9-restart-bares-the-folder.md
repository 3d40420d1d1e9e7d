# A mount that was restarted during an outage bared its folder

**Found by** the tester of earlier leads, a model.

**How it showed.** The keeper was killed while the nodes did not answer, and the service started the mount again. For the whole outage a saved frame gave ENOENT. Ten frames of ten were written and synced to the worker's own disk, where the mount then hid them.

**Cause.** The new mount took the dead one away first, and only then tried to reach the cluster.

**Fix.** A dead mount is never taken away to make room. Root's next mount goes on top of it once the cluster has answered, and clears it only when it is itself unmounted on purpose. Checking the folder asks nothing of a dead mount: an `O_PATH` descriptor gives its real path.

**Test.** `mount.TestADeadMountStaysUntilAnotherTakesItsPlace`.

**Cost.** Each death of a keeper leaves one more line in `/proc/mounts` until the next unmount. Mounts without root are refused (K19). [The bare folder](../bare-folder.md) says why two of the options below were later taken for mounts in fstab.

**Passed over.** `MOVE_MOUNT_BENEATH` would leave nothing stacked, but needs Linux 6.5, so it would be a second way beside this one. Mounting at once and letting calls wait would make a wrong address or credential hang jobs where it now fails the command. Making the bare folder immutable stops the writes, but not the false ENOENT.
