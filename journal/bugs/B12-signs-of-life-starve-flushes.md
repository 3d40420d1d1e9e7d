# B12: the nodes' signs of life took a throttled bucket from the flushes

Found by a developer of the tier, a model.

## How it showed

With one limit of 3 requests a second, `TestWritersWaitOutTheBucketAndThenShareItsRate` did not end in 6 runs of 8. With 5 PUTs a second and nine nodes, the drain in `shoal check hard-cases` had not ended after 300 s, in one run.
Both came with [the pulses](O6-lost-accepts-a-running-node.md), and no release had them.

## Cause

Every node stored a pulse and read the configuration every 2 s, and read it again each second after a throttled read. Flushes slow down when they are throttled, and these did not.

## Fix

A node whose requests are throttled reads the configuration every 20 s, unless it is out of touch or has seen a failure. It also marks its pulse as resting, and after one that was stored it waits 14 s.
Whoever reads such a pulse waits 30 s before it calls the node silent. Resting without saying so would have let `node lost` give up a running node.

That was not enough: with seed 3602 the second drain still passed 300 s. We guessed from the logs that the signs of life took half of the PUTs. Counting them by key showed three more causes.

| of 150 PUTs in 30 s | before | after |
| --- | --- | --- |
| packs and runs | 56 to 86 | 96 to 106 |
| epochs | 26 to 51 | 13 to 15 |
| watermarks, pulses and the list of clients | 16 to 31 | 21 to 27 |
| deletes | 6 to 28 | 8 to 18 |

1. **Copies were refused.** A drain ends when each of the node's segments is flushed or copied. A volume that was full for large changes took no copy, however small. Since [large writes get a share of the room for small ones](J10-small-writes-stop-frames.md),
   a volume under a burst stays that full, which we take for the regression; we did not bisect it. Each of some 250 segments of a few KiB then cost one or two PUTs. Such a volume now takes copies of up to 128 KiB, into half of the small changes' room.
2. **All flushes stood in one queue.** The crashes make nearly every shard flush, and the drain needed about a third of those. The burst's own flush stood there too, so its writers waited 176 s. A flush of under 1 MiB now yields, unless a command
   waits for it, or a drain has failed to copy its segment for 40 s: only one such PUT at a time queues at the node's pacer. So they still use what is left, and never stop. Deletes yield too.
3. **Each flush was followed by an epoch** that dropped its segment, and evening out three new nodes took about a hundred more. After a throttled PUT of the configuration, such epochs come once in 4 s. Takeovers, a drain's handoffs,
   and the record that a segment has started or is spoilt do not wait.

The watermarks and the pulses are as they were, so a salvage's bound and `node lost` lose nothing.

The two drains of that seed, one run each on four cores of a busy machine. A seed does not fix which node is drained, so runs differ widely.

| | first | second |
| --- | --- | --- |
| 0.2.0 | 106 s | 55 s |
| before | 64 s | over 300 s |
| with an early form of 2, and 3 | 15 s | 196 s |
| with 2 and 3 | 35 s | 169 s |
| with 1 too, while a drain's small flushes never yielded | 39 s | 146 s |
| with all | 52 s | 73 s |
| the same without the pause that is told of below | 80 s | 78 s |

In the run of 146 s the small flushes were already in the queue when their segments were copied, and the large ones, which no copy could replace, waited 80 s behind them. Hence the 40 s. They do not yield for ever, since a copy may find no room. Three new seeds then passed, with the pause; one had a drain of 147 s on shared cores. Tests that counted a simulated cluster's PUTs by kind failed one run in 12 to 20 by chance, and gave way to tests of each rule.

**The fix made two bugs.** At first a yielding write also paused 2 s after a refusal, for the other nodes' sake; the rows of 169, 146 and 73 s have that. It made `TestWritersWaitOutTheBucketAndThenShareItsRate` fail 6 runs of 21, and is gone. And a tester of the servers, a model,
throttled one shard's prefix, and the node's other shards missed `--flush-after` by a minute. The refused PUT no longer stood behind them, so it was repeated often enough to hold the node's one pace at its least. A write that is
throttled again now slows nothing while new writes get through (`TestOneThrottledPrefixDoesNotSlowTheOthers`). The third tester of the core, a model, showed that throttled deletes still did that, for 20 s and more. They now have a pace of their own, and then keep the writes' too (`TestThrottledDeletesSlowNoWrite`).

## Tests

`TestOnlySmallSegmentsAreCopiedToAFullVolume`, `TestWritersDoNotWaitBehindACrowdOfSmallFlushes`, `TestWritesThatYieldDelayNoOtherAndStillEnd`, `TestASmallFlushYieldsUnlessADrainHasLongWaitedForIt`,
`TestASparingPlannerLeavesOnlyWhatCanWait` and `TestThriftSpacesEpochsOnlyAfterAThrottledOne`. For the pulses, `TestPulsesLeaveAThrottledBucketToTheFlushes` (which failed 2 runs of 3 without the rests) and `TestANodeThatRestsBetweenPulsesIsNotTakenForSilent`.

## Cost

`node lost`, a salvage and a side that looks for life take 30 s, and not 6, if a node was being throttled. A throttled node notices later that it has lost the bucket.
While the whole bucket is throttled, small files stay longer in the journals alone, garbage stays longer, a third copy begins up to 4 s later, and new nodes took over two minutes to get their shares.
