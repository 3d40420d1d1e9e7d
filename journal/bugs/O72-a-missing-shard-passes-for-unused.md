# O72: without the watermarks, a missing shard passes for an unused one

**Open.**

**Found by** the author of the same check for shard 0, a model.

**How it shows.** Every journal is lost, and so are the watermarks and all objects of one shard. The salvage names no obstacle, and starts that shard empty.

**Cause.** A shard that has never been flushed has no objects. The watermarks say which shards have been, and nothing else is sure to. Shard 0 is refused in that state, since a new root would be open to all.

**Fix.** None.

| Passed over | Why |
| --- | --- |
| Ask for `--start-empty` for every shard without objects | A young tree has many. An operator who must give up dozens of unused shards will give up the missing one with them |
| Search the other shards for names that lead to it | Such a name is also left when the shard's first changes were lost with the journals, which is an ordinary salvage. `fsck` makes that search afterwards |
| Store an object for each shard at `format` | This would be exact, but only for trees that are made or marked from then on. It changes what is stored, and was not built |

**Test.** `fsck.TestASalvageNoticesAShardThatIsLostWithTheWatermarks`, marked as expected to fail.
