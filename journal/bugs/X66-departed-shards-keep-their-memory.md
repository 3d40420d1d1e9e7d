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

**Evidence.** The tests show each cache emptied. **No soak has been repeated, so a flat heap is not yet shown.** One real run of each build, with 30,000 files, three resizes and 11 idle minutes, was too small to tell:
the three heaps ended at 78, 76 and 77 MB before the fix, and at 76, 75 and 75 after it.

**Tests.** `shard.TestANodeFreesTheMetadataOfShardsThatHaveLeft`, `tier.TestSweepsFreeOnlyTheBlocksOfAShardThatStaysAway`, `journal.TestRecordsThatWereReadAheadAreFreedAfterAWhile` and `namespace.TestOnlyTheDecodedInodesOfShardsInUseAreKept`.
