# J27: an exodus holds up a suspended shard

The simulator's seed 303947 found it. After a power cut, a shard took no changes until its handoff. Most nodes were leaving, so the handoff first waited 20 s for a flush, which that shard could not record.

A suspended shard is now handed off without that flush. [The record of the sweeps](../seed-sweeps.md) has the counts, and `simulation.TestAnExodusDoesNotHoldUpASuspendedShard`, a costly test, repeats the seed.
