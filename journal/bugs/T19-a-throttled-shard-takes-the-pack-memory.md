# T19: one throttled shard took all of its node's memory for packs

Found by the third tester of the core, a model.

## How it showed

The store refused the PUTs under one shard's prefix, and that shard had 200 MiB to flush. No other shard of its node flushed.

## Cause

A pack keeps its memory until it is stored, and one round of one shard could take all that the node has.

## Fix

A shard leaves room for one pack, and the node's bound has risen by one so that a round is as wide as before.

Several such shards could still take it all, as could one on a node with room for a single pack. So a pack also gives its memory up, and queues again, once PUTs are throttled and others have waited for 10 s in which no memory was granted.
Under a limit on the whole bucket packs do end now and then, so that does not have each lose its place over and over.

## Tests

`TestAShardWhosePrefixIsThrottledLeavesOthersTheMemoryToFlush` and `TestThrottledShardsNeverTakeAllTheMemoryToFlush`.

## Cost

Up to 36 MiB more on a large node. On a small one a single shard has one pack fewer under way, which was not timed. A throttled pack is put together again every 10 s while others wait.
