# A sound node is blamed for its link when half of the nodes go at once (open)

**Found by** the tester of the record, a model, while it examined [J5](../../README.md#known-issues)'s stalls.

**How it showed.** Among six nodes, `n0` was killed and started, and zone `b` was killed at once. In 4 runs of 8, `n3` was then kept out of service for losing large packets, under load for 32 s. Either fault alone did nothing. No answer was wrong.

**Cause.** Not confirmed. Probably its probes of the three dead peers time out before those count as dead, and it is the slow end of them all.

**Fix.** None was tried.

**Test.** `devcluster.TestNoSoundNodeIsBlamedWhenAZoneDiesJustAfterACrash`, which runs on request, showed it in 7 clusters of 8. In the simulator about 100 runs with other gaps between the faults did not.
