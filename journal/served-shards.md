# When a shard counts as served

## The problem

A tester, a model, found `status` too hopeful in two ways. With four of nine nodes gone, 55% of the files waited while it counted 45% of the shards as unserved. And after a drain was cut
short, it said `serving: true` while reads of some frames hung. Nodes' health checks and `shoal_node_shards_serving` agreed with it, so no alert fired.

A shard counted as served if its owner said that it had taken the shard up. That says nothing of the other nodes that the owner needs.

## The kind

An owner needs others to commit, to keep its lease, and to read the unflushed payloads of earlier segments. So a shard is *blocked* if any of these holds:

- Fewer than two replicas of its segment answer, under the boots that they were declared with.
- Its owner's lease has run out. That covers broken links and hung disks, which the first test cannot see.
- Its commits wait for a replica that is far behind, it has yet to skip positions, or it waits for a salvage.
- It needs a closed segment that no answering node has whole.

One function in the planner decides that. `status` gives it every node's report. A node gives it its own report, and takes for alive the nodes that the configuration does not call down and that answer its heartbeats.

## Options

| Option | Outcome |
| --- | --- |
| Ask the planner's `canCommit`, as first proposed | It counts a silent node as usable until the configuration says that it is down. With the bucket away that is never |
| Go by the owner's lease alone | It is 3 s late, owners of 0.3.0 do not report it, and it misses the unreadable bytes |
| Have `status` write to every shard | It would be exact, but a monitor would then make 1,024 records and their flushes at each look. Reasoned |
| Count the reads that hang | It tells only once a program has suffered. Kept for mounts alone: a mount is unhealthy while a call has waited for 10 s, since it cannot know which shards its next job will need |

## A wrong guess

The first test expected reads to hang on each shard whose closed segment was away. None did, since a flush that had been tried had left the chunks in a cache. Such a shard still counts as unserved: it cannot flush,
and a read hangs as soon as the cache lets go. The test now runs without caches, and demands that the status, the metrics and a client agree on the very number (`metrics.TestShardsThatCannotCommitAreNotCalledServed`,
`metrics.TestShardsWhoseUnflushedDataIsAwayAreNotCalledServed`).

## What is not counted

Writers that wait for a full journal, and cold reads that wait for the bucket, are not a matter of single shards. `status` has a problem of its own for each.
