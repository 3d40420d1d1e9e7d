# A salvage with no lineage brought an undone run back, and nodes joined half a backup

**Found by** a developer of the operator's tools, a model, as what the fix of [O14](O14-salvage-brings-back-an-undone-run.md) left.

**How it showed.** A backup is copied over the bucket, and the objects that it lacks stay.

- Both the configuration and the watermarks were then deleted. The salvage took the undone run's checkpoints where their epochs were higher, and flushed files of the restored run were gone.
- If the backup was of a stop by a signal, or of 0.2.0, waiting nodes joined as soon as its configuration had been copied. What they then acknowledged was undone when the copy was repeated.
- The restored run gave its objects the undone run's names. A tool that copies by name and size could take one for the other.

**Cause.** Everything that said which lives there had been was in objects that the backup overwrites. So nothing could tell a restored bucket from one that had stood still.

**Fix.** Each life stores its lineage in an object of its own, under `history/`, before its first seal. The name has the epoch at which it began, and the life. One listing from the configuration's own life on then shows a restore: there is an entry of a life that the configuration does not know.

- A node that finds one waits for `shoal start`.
- `shoal start` skips 2^32 epochs beyond it, and stores its own entry. So names are not used again, and the last entry is always the present life's.
- A salvage without watermarks takes the lineage from the last entry. If a seal of another life is later by the clock than that entry, the history is incomplete, as after a way back to 0.2.0, and it goes by the highest seal as before.

**Tests.** `fsck.TestASalvageWithNoWatermarksAfterARestoreBringsNothingUndoneBack`, `TestASalvageWithNoWatermarksBringsNothingUndoneBackToAQuietShard`, `TestASalvageDoesNotGoByAHistoryThatLacksTheLatestLife`, `admin.TestNoNodeJoinsABackupBeforeTheOperatorHasStartedIt` and `TestARestoredRunGivesNoObjectANameOfTheUndoneRun`.

**Cost.** A GET for each boot, a PUT for each life and each revocation, and a listing for each node that joins a tree at rest. Not measured. Fields are appended to the configuration, the request and the ledger. A second upgrade after a way back needs `shoal start`.

**What went wrong on the way.** At first a life was noted only before its first seal. A salvage then shut out the mounts of a life that had flushed nothing, and under a throttled bucket the extra requests starved a drain (`shard.TestDrainedNodeIsNotNeededEvenAfterAnotherLoss`). Each node now notes it as soon as it has joined.

The skip also made a bug, which a tester, a model, found. After a backup of 0.2.0 was restored, the epoch from which seals must name their life was set beyond the gap. A salvage then took what 0.2.0 had stored after the backup, in 24 of 24 files. That epoch is now set before the skip (`config.TestALifeAfterARestoreDisownsWhatAnEarlierReleaseStoredSince`).

**Passed over.**

| Option | Why not |
| --- | --- |
| Choose by the seals' times | Wrong for a shard that the restored run has not written to |
| Number the entries by a listing, and have `start` store its own before the configuration | A node that began another life meanwhile would be disowned by it |
| Skip epochs at every start, by the clock | A journal of 0.2.0 names no life, and is known only by its epochs. On a backup that is started by mistake it would be dropped. [O31](O31-a-node-outlives-a-restore.md) later did it for trees that this release has run |
| Have `start` check that every object is there | It lists 64 million packs at the target's size, and refuses for good a backup that lacks one. A missing object gives EIO, and nothing replaces it |

**Left at the time.** An empty bucket has no history. There a backup of `shoal stop` holds the nodes by itself. With one of a stop by a signal they can start early, and give EIO or wait until the objects arrive.
`admin.TestNoNodeJoinsHalfABackupInAnEmptyBucket` shows that, and was expected to fail.

**A second design was built for that, and dropped.** A restore always comes with empty journal folders, and a reboot never does. So only a node whose folder had served could end a stop by a signal, and any other waited for it or for `shoal start`. That made the marked test pass, and the tests of stops and restores in `admin` and `fsck` too. But it cannot tell half a backup from a whole tree whose nodes have new disks. A stopped tree of 0.2.0, whose manual lets the journals be deleted, waited for ever in `node.TestASalvageAfterTheWayBackBringsNothingOfTheUpgradeBack`, and so would a cluster whose machines are all replaced at once. Leaving out 0.2.0 would cure only backups of a stop by a signal, which the manual does not count as backups. That is an outage in plain use, against errors that end when the copy does.

**On real processes,** no node joined half a backup of a stop by a signal. A salvage without the configuration and the watermarks then kept the restored run, and nothing of the undone one.

**Closed** by [restoring to a new prefix](../restore.md), which replaced the procedure above and its tests. A restore writes the configuration last, and until then its claim keeps nodes and salvages out. The history now serves to refuse a bucket that was copied over. Tests: `restore.TestARestoreThatIsKilledAtAnyWriteStartsNoNodeAndIsResumed` and `admin.TestABackupThatIsCopiedOverTheBucketIsRefused`.
