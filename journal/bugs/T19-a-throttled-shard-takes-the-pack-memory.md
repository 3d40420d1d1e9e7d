# T19: one throttled shard took all of its node's memory for packs

Found by the third tester of the core, a model. **A part is open.**

## How it showed

The store refused the PUTs under one shard's prefix, and that shard had 200 MiB to flush. No other shard of its node flushed.

## Cause

A pack keeps its memory until it is stored, and one round of one shard could take all that the node has.

## Fix

A shard leaves room for one pack, and the node's bound has risen by one so that a round is as wide as before.

## Still open

Several such shards on one node still take it all, as does one on a node with room for a single pack. A pack that is throttled would have to give its memory up to those who wait, and be put together again.
That was not built: under a limit on the whole bucket every pack is throttled, and each would lose its place in the queue over and over.

## Tests

`TestAShardWhosePrefixIsThrottledLeavesOthersTheMemoryToFlush`. `TestThrottledShardsNeverTakeAllTheMemoryToFlush` is expected to fail.

## Cost

Up to 36 MiB more on a large node. On a small one a single shard has one pack fewer under way, which was not timed.
