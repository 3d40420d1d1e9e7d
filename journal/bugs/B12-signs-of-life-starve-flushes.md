# B12: the nodes' signs of life took a throttled bucket from the flushes

Found by the fixer of the tier, a model.

## How it showed

With one limit of 3 requests a second, `TestWritersWaitOutTheBucketAndThenShareItsRate` did not end in 6 runs of 8. With 5 PUTs a second and nine nodes, the drain in `shoal check hard-cases` had not ended after 300 s, in one run.
Both came with [the pulses](O6-lost-accepts-a-running-node.md), and no release had them.

## Cause

Every node stored a pulse and read the configuration every 2 s, and read it again each second after a throttled read. Flushes slow down when they are throttled, and these did not.

## Fix

A node whose requests are throttled reads the configuration every 20 s, unless it is out of touch or has seen a failure. It also marks its pulse as resting, and after one that was stored it waits 14 s.
Whoever reads such a pulse waits 30 s before it calls the node silent. Resting without saying so would have let `node lost` give up a running node.

With the same seed that drain then took 91 s, on four cores that had other work. In the simulated cluster the pulses had taken only about a quarter of the PUTs, so they may not be the whole cause of the first run's 300 s.

**It is only partly fixed.** With another seed the first drain took 189 s, against 103 s for release 0.2.0 on the same cores, and the second ran into the check's limit of 300 s. 0.2.0's second was not run.
No shard moved meanwhile, and about 0.8 epochs were stored each second. Two nodes took turns to plan, and both stored watermarks. So the configuration, the watermarks and the pulses together may take half of
5 PUTs a second. That is a guess from the logs: the PUTs were not counted by key.

A further run of that seed, with 22 cores, was as slow in its second trial, so load is not the cause. After 205 s the drain still had 57 segments to flush, and was advancing. 200 epochs had been stored in that time, which alone is a fifth of the PUTs.

## Tests

`check.TestTheHardCasesDrainEndsInAThrottledBucket` runs that seed on request. The test above, `TestPulsesLeaveAThrottledBucketToTheFlushes` (which failed 2 runs of 3 without the rests) and `TestANodeThatRestsBetweenPulsesIsNotTakenForSilent`.

## Cost

`node lost`, a salvage and a side that looks for life take 30 s, and not 6, if a node was being throttled. A throttled node notices later that it has lost the bucket.
