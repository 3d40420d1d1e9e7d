# X1: a purge forgot where a file had lost its oldest names

**Found by** a reviewer of the journal, a model, as a limit of [an earlier fix](../what-a-salvage-must-tell.md#a-purge-that-asked-only-the-last-name). The test below reproduced it.

**How it showed.** A flushed texture was linked into a backup folder and replaced. The backup then moved through folders on 17 other shards, and was removed. After a salvage had undone the replacement, the name had neither version.

**Cause.** An inode remembered only the last 16 shards on which it had lost names. So its purge did not wait for the first one's checkpoint.

**Fix.** It remembers them all. The number of shards bounds the list.

**Cost.** Up to 3 bytes in the inode for each such shard, and its purge waits for each.

**Test.** `fsck.TestAFileWhoseBackupHasBeenOnManyShardsOutlivesASalvage`, which fails without the fix.
