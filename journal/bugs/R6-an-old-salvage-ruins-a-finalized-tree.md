# The salvage of 0.3.0 ran on a finalized tree, and lost its snapshots

**Found by** a tester, a model.

**How it showed.** A stopped tree lost its configuration, and the operator's machine still had 0.3.0. Its salvage succeeded, and stripped each shard's summary.

**Cause.** Only the configuration had the level.

**Fix.** From level 5, a seal's note has version 3, and both earlier releases leave such a shard alone. If one of them has stored a configuration meanwhile, the next salvage raises that to the shards' level.
A tree that stays at level 4 is not guarded, since 0.4.0 must still read its seals.

**Cost.** None.

**Tests.** `watermark.TestOnlyTheSealsOfAFinalizedTreeKeepEarlierReleasesOut`. The tester's script was run again with the real 0.3.0.
