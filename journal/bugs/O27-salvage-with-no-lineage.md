# A salvage with no lineage can bring an undone run back (open)

**Found by** the fixer of the operator's tools, a model, as what the fix of [O14](O14-salvage-brings-back-an-undone-run.md) leaves.

**How it shows.** A backup is copied over the bucket, and the objects that it lacks stay. Before the sweep has removed those, both the configuration and the watermarks are deleted. The salvage takes the undone run's checkpoints where their epochs are higher, and flushed files of the restored run are gone.

**Cause.** A seal names its life, but only those two objects say which lives led to the tree.

**Why it is open.** The seals' times would choose rightly for a shard that the restored run has written to, but not for a quiet one. A whole fix has each life store its lineage in an object of its own.

**Way round.** When restoring, also delete the objects that the backup lacks.

**Test.** `fsck.TestASalvageWithNoWatermarksAfterARestoreBringsNothingUndoneBack`, which is marked as failing.
