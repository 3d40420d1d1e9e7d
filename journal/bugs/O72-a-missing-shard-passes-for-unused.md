# O72: without the watermarks, a missing shard passes for an unused one

**Fixed.**

**Found by** the author of the same check for shard 0, a model.

**How it shows.** Every journal is lost, and so are the watermarks and all objects of one shard. The salvage names no obstacle, and starts that shard empty.

**Cause.** A shard that has never been flushed has no objects. The watermarks say which shards have been, and nothing else is sure to. Shard 0 is refused in that state, since a new root would be open to all.

**Fix.** A shard with no objects, records or marks is *blank*. If there is one, the salvage searches every other shard's names. A blank shard into which a name leads needs `--start-empty`, and so does any while some shard cannot be searched.
The test is for the shard's own marks, and not for the watermarks' object. The first salvage puts the other shards back in service, they store new watermarks, and a second salvage would otherwise take the missing shard for unused after all.

We first passed over this search, because such a name is also left when a shard's first changes are lost with the journals. That was the wrong reason. It happens without watermarks only in a second disaster, and the cost is then one flag, where the other mistake removes names.
A tree of any age has no blank shard, so it pays for the search only when objects are missing.

| Passed over | Why |
| --- | --- |
| Ask for `--start-empty` for every shard without objects | A young tree has many. An operator who must give up dozens of unused shards will give up the missing one with them |
| Store an object for each shard at `format` | This would be exact, but only for trees that are made or marked from then on. It changes what is stored, and was not built |

**Test.** `fsck.TestASalvageNoticesAShardThatIsLostWithTheWatermarks`, and its two neighbours.
