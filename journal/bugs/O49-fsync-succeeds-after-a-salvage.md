# `fsync` succeeded after a salvage had lost the descriptor's writes

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job had made its last write when the journals went. After the salvage its `fsync`, `close` and `rename` succeeded, and it published a third of a frame.

**Cause.** [O5](O5-frame-with-a-hole-after-a-salvage.md) refuses only changes, and `fsync` asked nobody.

**Fix.** A salvage adds billions to each version. If the newest version that the mount has seen is such a leap from the descriptor's, `fsync` sends an empty write, which the owner refuses as it would any other. The Go client's `Sync` reads the version first, and does the same.

A second tester, a model, found that this missed the usual case: a new file that is lost whole has no version at all. The mount now notes that its request for the size was answered so, and `fsync` fails. `Sync` asks for any file that is open for writing.

**Tests.** `mount.TestAMountGoesBackWithASalvage`, `client.TestSyncTellsOfASalvage` and `fsck.TestCheckingForASalvageChangesNothing`.

**Cost.** The Go client's `Sync` takes a round trip unless the inode is cached, and waits in an outage. After a power cut, an older descriptor's `fsync` takes one.

**Passed over.** Having the mount ask at each `fsync` or `close`. Both would then wait in every outage, the first with the inode locked. So an `fsync` before the mount has heard from the salvaged shard still succeeds, like one just before the loss, and `close` never tells.

**What is open.** That remainder. The second tester showed it for 20 jobs of 20, between the salvage and the nodes' return. `mount.TestASyncBeforeTheNodesAreBackTellsOfASalvage` fails, and runs on request.
