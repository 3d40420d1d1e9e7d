# X62: a failover delays the passing of a dead worker's lock

**Found by** a developer, a model. **It is open.**

**How it showed.** The lock passed on after 14.2 to 14.4 s in 40 simulated runs, where the owner was cut off 8.5 s after the holder.

**Cause.** The takeover takes about 3 s, and [the new owner then waits for leases](../carried-silence.md).

**Fix.** None has been tried. Even without that wait, a takeover that begins so late passes 10 s. The old owner's lease lasts until 11.2 s at least, so the test's 11 s would need shorter leases.

**Cost.** None.

**Test.** `shard.TestADeadWritersLockPassesOnInTimeThroughAFailover`, which is marked.
