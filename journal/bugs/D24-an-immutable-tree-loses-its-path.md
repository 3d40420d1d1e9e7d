# D24: an immutable tree loses its path in a salvage

**Found by** a tester, a model, on real processes.

**How it showed.** All journals were lost just after `shoal immutable` had returned. After the salvage and its repair, the tree was under a number in `lost+found`.

**Cause.** The command flushed only the shards on which something had become immutable. So it left out the folders above, and with `--when-read-only` usually everything.

**Fix.** From level 5 it also has the owners store the last change of each folder on the path, and the newest of the inodes that it has met on each shard.

**Cost.** From the code: two requests for each folder on the path, and one for each shard of the tree. Each of those shards flushes once if the bucket lacks that change.

**Test.** `trees.TestWhatWasMadeImmutableKeepsItsPathThroughASalvage`.
