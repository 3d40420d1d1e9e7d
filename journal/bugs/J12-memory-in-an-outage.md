# J12: an outage of the bucket took a node far past its memory

Found by the tester of the tier, a model.

## How it showed

With the bucket stopped, a node with `--max-memory 512MiB` had 773 MiB resident after 23,071 files with large attributes, and was still taking changes.

## Cause

The bounds on overlays, packs, merges and pushed chunks were constants that add up to 1.7 GiB. And the node's bound on overlays held back only shards with over 2 MiB.

## Fix

Each of the four is now at most an eighth of the heap that the cache leaves. Once a node's overlays are at their bound, any shard that has over its share waits, however small that is. It also checkpoints, from half the bound on.

## Tests

`TestASmallNodesOverlaysKeepWithinItsMemoryWithoutTheBucket`.

## Cost

A small node flushes fewer packs at once, and stops taking changes sooner in an outage. Not measured.
