# A salvage after a restore brought the undone run back

**Found by** the tester of the operator's tools, a model, and the tester who followed up earlier leads, a model.

**How it showed.** A backup was copied over the bucket, and the cluster ran on. A later salvage listed no damage, but 40 of 40 flushed frames were gone and the 40 undone ones were back.

**Cause.** The undone run's seals stay in the bucket, under the same epochs or higher ones. Neither a seal nor a watermark said which run it was from.

**Fix.** A seal names its life, and a salvage passes over those outside the lineage. The configuration says from which epoch its lineage is complete, and the watermarks have a copy. Watermarks of another lineage are not merged or used.

**Test.** `fsck.TestASalvageAfterARestoreBringsNothingUndoneBack`.

**Cost.** Format 3, with 8 more bytes in a seal.

**Wrong guesses.** The first idea was that a seal without a life counts only if the shard has no other. That reads the end of every pack of each shard that format 2 last wrote. And refusing every life that is not listed would have lost a quiet shard after 256 stops, when the list drops its oldest, or after a salvage that had no watermarks. One epoch seemed to answer all three.

**Left at first.** If the watermarks were lost with the configuration, nothing knew the lineage, and the restored run reused the undone run's names for objects. [O27](O27-salvage-with-no-lineage.md) ends both.

**What went wrong on the way.** A tester kept one run's watermarks from landing, and then deleted the configuration. The salvage took that run for an undone one, and gave an empty tree, where the release before lost nothing. A node now stores no seal until it has seen its life in the watermarks, and writes it there if need be (`fsck.TestASalvageTakesNoRunThatHasFlushedForAnUndoneOne`). So a bucket that refuses that one object now stops flushes. The salvage also says when it passes checkpoints over.

One epoch was too few after all. A second upgrade, after a way back, set it past the first upgrade's undone seals, and a salvage took those. There are now two: from one on every seal names its life, and before the other lives may have been forgotten (`fsck.TestASalvageAfterASecondUpgradeBringsNothingOfTheFirstBack`).
