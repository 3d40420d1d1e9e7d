# X66: departed shards kept their memory

**Found by** a soak, in which two heaps rose from 90 to 116 MiB in an hour.

**Cause.** Three bounded caches never let go. In half an hour of resizes and kills, the tier's blocks grew by 11 MB, the journal's read-ahead by 8 and the decoded inodes by 4.
Only the owner that merged a run away dropped its blocks, so a shard that came and went left some behind each time.

**Fix.** Each minute a node sweeps.

- A block goes once no open store has had its run for ten minutes. The cache disk keeps its copy.
- The decoded inodes of shards that it does not serve go at once.
- Records that were read ahead go after a minute.

| Option for the blocks | Verdict |
| --- | --- |
| Drop them as the shard leaves. | A shard that returns after a restart would be cold, and a new owner could not borrow them. |
| Evict them first under pressure. | The heap would still rise to its bound, and unread blocks already leave before those that are read. |
| Note each block's shard, and drop by that. | It would keep the dead runs of a shard that has come back. |
| **Drop the runs that no store has, after a while.** | Chosen. |

**Cost.** A shard that returns after more than ten minutes reads its blocks from the cache disk, and they no longer count as its working set. A sweep holds the cache's lock while it walks the blocks, which no look-up in memory takes. That was not timed.

**Evidence.** The tests show each cache emptied. **The heap is still not flat.** Three nodes of 3791c6ee ran for 70 minutes, through 104 rounds of a light render night, two resizes and a kill. Each figure is the mean of 30 profiles.

| Minute | 6 | 16 | 25 | 37 | 47 | 57 | 67 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Heap, MB | 102 | 111 | 114 | 112 | 118 | 117 | 120 |
| Of that, blocks that the node has built | 1.9 | 4.7 | 6.1 | 6.0 | 7.9 | 9.2 | 11.1 |

That is 11 MB an hour after the first quarter, where the same load rose by 37 MB in half an hour before the fix. In the last half hour, blocks were two thirds of the rise, and no other site grew by 2 MB.
Each round removes its tree, and yet the bucket ended with about 12 MB of what looked like runs. So the cache probably follows metadata that no merge has yet dropped, up to its bound. We did not check what those runs hold.

**Tests.** `shard.TestANodeFreesTheMetadataOfShardsThatHaveLeft`, `tier.TestSweepsFreeOnlyTheBlocksOfAShardThatStaysAway`, `journal.TestRecordsThatWereReadAheadAreFreedAfterAWhile` and `namespace.TestOnlyTheDecodedInodesOfShardsInUseAreKept`.
