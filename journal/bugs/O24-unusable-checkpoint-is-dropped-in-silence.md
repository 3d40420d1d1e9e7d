# A salvage dropped an unusable checkpoint in silence

**Found by** the review of the code, a model, as a suspicion.

**How it showed.** By reading: if the checkpoint that the configuration named had lost its run, and the watermarks were gone too, the shard started from an older state or empty, with no word.

**Cause.** `pickCheckpoint` passed over such a checkpoint, and only the watermarks could tell that something newer had been flushed.

**Fix.** The salvage reports it, unless the records that it replays get that far. A shard that would start empty then needs `--start-empty`.

**Test.** `fsck.TestASalvageDropsNoCheckpointInSilence`.

**Cost.** None.
