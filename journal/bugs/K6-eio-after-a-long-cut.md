# A write gets EIO after a cut of over ten minutes

**Found by** the review of the code, a model.

**How it showed.** A write went into a connection that had just been cut. Half an hour later it failed with EIO, though it had never arrived.

**Cause.** A shard drops answers after eleven minutes. A retry that finds none then cannot tell a change that was never made from one whose answer has gone, and must not make it twice.

**Fix.** None yet. The error is safe: nothing is lost or doubled.

**Test.** `simulation.TestAWriteOutlastsACutOfHalfAnHour` is expected to fail.

**Cost.** None.

**Thought through, and not built.** Sparing a silent client's answers is not enough, since a change that never arrived has none. The shard would also have to record, for each silent client, from when its answers were spared: a key in each of 1,024 shards for each dead worker. Keeping all answers for a day costs about as much.
