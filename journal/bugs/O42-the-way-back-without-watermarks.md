# After the way back, a salvage without watermarks took the undone upgrade's bytes

**Found by** a tester of the operator's tools, a model, in the fix of [O35](O35-a-salvage-after-the-way-back.md).

**How it showed.** A tree was upgraded, put back, and worked on under 0.2.0. The configuration and the watermarks were both deleted. This release's salvage gave 24 of 24 textures the undone run's bytes, and listed none.

**Cause.** Only the watermarks showed the way back. Without them the history's last life stood, which was the undone one, and its seals had the highest epochs.

**Fix.** In that case the salvage also reads the seals among the last four objects of each epoch that 0.2.0 can have used since the upgrade. If one is later than the history's last entry and names no life, an earlier release has run since. Every seal that names a life is then passed over, and the salvage says so.

**Wrong guess.** The first fix looked only at the seals that the search met anyway. The search stops at the undone run's, so the tester's script still failed.

The sampling then made a bug, which another tester, a model, found. It counted the undone run's runs, so a shard that was merely empty was refused (`fsck.TestSamplingUndoneSealsLeavesAShardWithoutRuns`).

**Test.** `node.TestASalvageWithNoWatermarksFindsTheWayBackByItsSeals`.

**Cost.** A salvage without the configuration and the watermarks makes up to four more GETs for each shard and each of its owners in the first life. Not measured. It trusts the nodes' clocks to order a run of 0.2.0 and the upgrade.

**Left at the time.** If 0.2.0 has stored no checkpoint since the way back, the bucket shows no sign of it, and no fix is possible. The same holds for any restore that loses both objects before its `shoal start`. One is also missed if each lies behind four undone objects of its own epoch. `node.TestASalvageWithNoWatermarksFindsTheWayBackThoughNothingWasWrittenSince` was marked as failing.

**Closed** by [restoring to a new prefix](../restore.md), which replaced the procedure above and its tests. The way back now uses a new prefix, which holds no undone run. A salvage still passes over the undone seals that existing trees hold. Test: `node.TestTheWayBackByARestoreLeavesNothingOfTheUpgrade`.
