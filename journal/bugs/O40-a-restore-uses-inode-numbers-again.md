# After a restore, an old file handle opened another file

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backup was restored as the manual says. All of 20 new files got the inode numbers of undone frames, and writes through those frames' handles landed in them with no error.

**Cause.** An inode's number is a position in its shard's log. A restored tree skipped epochs, and carried on from the backup's positions.

**Fix.** A `shoal start` that finds an undone run in the history has each shard skip 2^33 positions, and a random number of up to 2^36 more. The first part passes the run that went on from the backup, even with a salvage in it. The second keeps apart runs that were restored from the same backup: two of a million records a shard overlap once in 34,000 times. The first takeover begins with a link for the gap, as a log does after a power cut. So a checkpoint seals the gap, and a salvage before that steps over it.

A salvage also counted skipped positions among the records that it had taken. It now counts records.

Another tester, a model, found two gaps in that.

- A backup that had been started in a drill had later epochs than the undone run, which was then overlooked. A start now also skips if the history has more lives outside the lineage than at the last one.
- A salvage just after the start no longer knew of the gap, and skipped exactly as far as a salvage in the undone run had. Each salvage now skips up to 2^32 more, by a hash of its epoch.

**Tests.** `admin.TestARestoredTreeGivesOutNoInodeNumberOfAnUndoneRun`, `TestABackupThatADrillHasStartedGivesOutNoInodeNumberOfTheUndoneRun` and `fsck.TestASalvageAfterARestoreRepeatsNoInodeNumberOfAnUndoneSalvage`.

**Cost.** One checkpoint for each shard after a restore. New inode numbers then need more than 32 bits. Fields are appended to the configuration, a shard, a link and the request. A tree that has come through about 200 restores in a row has used half of its positions, and skips no more.

| Passed over | Why |
| --- | --- |
| Move the backup's checkpoint ahead | A salvage would find no seal there, and say that flushed data is lost |
| A generation in each inode, for the kernel's handles | It also covers an empty bucket. But it adds to every stored and cached inode, and the numbers would still come twice |
| Skip at every start | Each would rewrite every shard, and there are positions for only 200 |

**Left at the time.** An empty bucket has no history, so nothing shows that there was a restore. `admin.TestARestoreThatDeletesAllElseGivesOutNoInodeNumberAgain` was marked as failing. The way back to a crashed tree of 0.2.0 skips nothing either, and nor does a drill's bucket that was stopped by a signal, if nodes join it before `shoal start`.

**Closed** by [restoring to a new prefix](../restore.md), which replaced the procedure above and its tests. A restored tree has a generation of its own, which the kernel puts in each file handle, and no positions are skipped any more. Test: `mount.TestAHandleFromBeforeARestoreIsStale`.
