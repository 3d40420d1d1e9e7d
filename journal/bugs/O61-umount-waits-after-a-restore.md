# Plain `umount` waits on a mount that has outlived a restore

**Found by** the tester of the operator's tools, a model.

**How it showed.** The manual said to mount again, and `umount FOLDER` never returned.

**Cause.** The `umount` of util-linux 2.38 calls `stat` on the folder first. Such a mount's calls wait by design ([O13](O13-mount-outlives-a-restore.md)). `umount -c` and `systemctl stop` work.

**Fix.** The mount knows `umount` by its program's file, as it does [`df`](X33-df-gets-old-attributes.md), and gives it the root's last attributes after 250 ms. That helps on any cut-off worker.
A mount that cannot see or trace the caller still makes it wait.

**Passed over.** Failing the `stat` once the nodes have refused the mount. A restored tree is another cluster, so the old mount may never meet a node that could refuse it.

**Cost.** One more look at `/proc` for a request about a root that has no lease. That was not timed.

**Test.** `mount.TestAMountThatOutlivesARestoreCanBeUnmounted`, seen to fail without the fix. It replaces a marked test that ran `stat` in the place of `umount`. A plain `stat` must still wait.
A reviewer, a model, found that nothing checked this, so a mount that answered every program would have passed. The test now checks it with a `stat` that is named `umount`. It fails without the fix, and with such a mount.
