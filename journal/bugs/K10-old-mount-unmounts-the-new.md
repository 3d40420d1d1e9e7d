# Ending an old, detached mount unmounted the new one

**Found by** the tester of the clients, a model.

**How it showed.** After `umount -l` and a new mount on the same folder, SIGTERM to the old keeper aborted the new mount, 5 times of 5. Its process exited with 0, and later jobs wrote their frames to the local disk.

**Cause.** The old mount unmounted by path, without looking whose mount was there.

**Fix.** It unmounts only if the folder leads to its own device. Otherwise it ends its own connection by exiting.

**Test.** `mount.TestEndingADetachedMountLeavesTheNextOneAlone`.

**Cost.** None.

**Left.** The kernel has no call that unmounts one given mount: `umount2` always goes to the top of the path. So a mount that is made in the microseconds between the check and the call would still be hit.
