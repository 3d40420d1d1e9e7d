# A salvage listed frames by their numbers, and promised what it had given up

**Found by** a tester of the operator's tools, a model.

**How it showed.** A damaged file whose name was on another shard, as most large files' are, was listed as `inode N`. After `--start-empty` the last line said that all from before a flush was kept.

**Cause.** Names were looked for only on the file's own shard. The last line did not look at the checkpoints that had been given up.

**Fix.** The files that are left are looked for on every shard, within the same two minutes. The line now says that flushed data is lost.

**Tests.** `fsck.TestASalvageGivesThePathOfAFileWhoseNameIsOnAnotherShard` and `cli.TestASalvageDoesNotPromiseWhatItHasGivenUp`.

**Cost.** A salvage with such a file may read the names of all shards. Not measured.
