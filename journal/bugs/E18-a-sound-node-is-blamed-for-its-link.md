# A sound node is blamed for its link when half of the nodes go at once

**Found by** the tester of the record, a model, while it examined [J5](../../docs/reference/known-issues.md)'s stalls.

**How it showed.** Among six nodes, `n0` was killed and started, and zone `b` was killed at once. In 4 runs of 8, `n3` was then kept out of service for losing large packets, under load for 32 s. Either fault alone did nothing. No answer was wrong.

**Cause.** The zones were 20 ms apart. Of the three nodes left, two shared a zone, and each of those had a witness at no distance. So the typical echo was a local one, and the third node, whose witnesses were all 20 ms away, was an outlier. Any two zones of unequal size could do that.

**Fix.** What is typical is at least a node's quickest echo with another zone. That replaces a special case for a cluster of two.

**Tests.** `planner.TestNoNodeIsBlamedForTheDistanceToTheLargerOfTwoZones`, and the costly `devcluster.TestNoSoundNodeIsBlamedWhenAZoneDiesJustAfterACrash`. Both were seen to fail without the fix. The second then passed in 8 clusters of 8.

**Cost.** With two zones, slow links at every node of one look like distance, and nobody is relieved for them.

**Wrong guess.** That its probes of the dead peers timed out before those counted as dead. The simulator never showed it because its zones were no distance apart.
