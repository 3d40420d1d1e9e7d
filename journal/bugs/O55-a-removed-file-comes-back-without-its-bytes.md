# A salvage brought a removed file back without its bytes, and listed nothing

**Found by** the tester of the operator's tools, a model.

**How it showed.** A texture was published by a rename from another shard, and later replaced. Only its inode's shard flushed before the journals went. The name came back, and every byte gave EIO. The salvage listed no file, and gave a time 17 s after the publication. In a second case ten bytes had been appended to 3 MB that were flushed, and all of them gave EIO.

**Cause.** A flush leaves out the bytes of files with no link. The salvage took a link count of zero for proof that a file has no name. So it left the loss out of its time and its list, and made the whole chunk unreadable, as it does for an open file that it cannot list. But the folder's shard may have lost the removal.

**Fix.** If such files have lost bytes, the salvage searches every shard's names for them. One that has a name is treated like any other damaged file.

**Test.** `fsck.TestASalvageCountsTheLostWriteOfAFileWhoseRemovalItUndoes`. Both of the tester's cases pass on real processes.

**Cost.** Such a salvage reads every name, for up to two minutes, and examines those shards once more. If it cannot search every shard, each such file is treated as one that has a name: it counts for the time, is listed, and has its older bytes again. A job that has it open then reads those, where it would have got EIO. Making it unreadable could destroy flushed bytes that a name leads to.

At first such a file was not listed, which a tester of the fix, a model, found (`fsck.TestASalvageThatCannotSearchEveryShardListsAFileWithoutALink`).

| Passed over | Why |
| --- | --- |
| Flush removed files too | A checkpoint can describe unflushed bytes in any case |
| Count every removed file for the time | It is minutes too early on a farm that deletes scratch files, and lists nothing |
