# Ending an old, detached mount unmounted the new one

**Found by** the tester of the clients, a model.

**How it showed.** After `umount -l` and a new mount on the same folder, SIGTERM to the old keeper aborted the new mount, 5 times of 5. Its process exited with 0, and later jobs wrote their frames to the local disk.

**Cause.** The old mount unmounted by path, without looking whose mount was there.

**Fix.** It unmounts only if the folder leads to its own device. Otherwise it ends its own connection by exiting.

**Test.** `mount.TestEndingADetachedMountLeavesTheNextOneAlone`.

**Cost.** None.

**Left.** A mount that was made between the check and the call was still hit. That is [X5](X5-a-stopping-mount-unmounts-the-next.md).
