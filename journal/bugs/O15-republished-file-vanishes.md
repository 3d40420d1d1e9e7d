# A file that was republished by rename vanished in a salvage

**Found by** the tester of the operator's tools, a model.

**How it showed.** About 30 of 120 textures were gone, old and new, with nothing listed. `fsck --repair` removed their names and said that nothing was wrong.

**Cause.** The old file's shard kept its half of the rename, and the folder's shard lost the other. The name then led to an orphan, which the repair gave up, and which was purged after two minutes in any case.

**Fix.** As for [O4](O4-removing-a-name-after-a-salvage.md): nothing is purged until the repair, which gives the orphan its link back. The pause begins when the nodes go down, and not at the salvage, since an operator takes longer than two minutes. A name whose inode is really gone is printed as lost.

**Test.** `fsck.TestARepublishedFileOutlivesASalvageUntilItsRepair`.

**Cost.** As for O4.

**What that left.** If the folder's shard had not flushed for over two minutes, as with a long `--flush-after`, the old file was purged before any disk was lost. The salvage then brought back a name with no file.

An orphan that a rename on another shard has replaced now says so in the queue. Before its purge the owner asks that shard for a checkpoint of all that it has done or promised. Such requests share one checkpoint every 10 s. Without an answer the orphan stays, and others go on, unless over 4,096 wait on that shard. A plain unlink was left out at first, which was [wrong](O63-a-saved-file-loses-both-versions.md). Tests: `fsck.TestARepublishedFileOutlivesASalvageThoughItsFolderFlushesLate` and `TestAShardThatCannotStoreItsNamesStopsNoOtherPurge`.

It costs a call between owners for each such purge, up to 10 s more before it, and at most one PUT every 10 s for a folder's shard. Replaced files keep their room while the bucket is down. Not measured.

| Passed over | Why |
| --- | --- |
| Purge nothing while any shard's checkpoint is two minutes old | One damaged shard would stop all purging, and a long `--flush-after` too |
| Wait for the folder's next checkpoint | With many folders and a long `--flush-after`, each wait takes that long |
| Ask only whether changes of a minute ago are stored | A rename whose coordinator was away is finished later than it is decided |

On real processes with `--flush-after 1h`, every journal was lost three minutes after 11 textures had been republished. None vanished in silence: 2 had their new bytes, and the salvage listed the other 9, which gave EIO. Their renames were in a checkpoint and their new bytes were not, and the old files were gone.

**What that left.** Any checkpoint can have a rename without the new file's bytes. If that file's shard describes the write, the salvage lists it (`fsck.TestASalvageListsARepublishedFileWhoseNewBytesAreLost`). If it is another shard, with a checkpoint from before the write, the file is short and nothing lists it: `fsck.TestARepublishedFileKeepsOneVersionOrIsListed` showed that. Both changes are from after the salvage's time.

At first nothing was built for that. A flush before the purge would not help, since the old file has lost its name long before. A salvage would have to undo the rename, and no stored record ties the old file to the new, so it needs a new format.

A later tester, a model, met it three minutes after the rename, with `--flush-after 4m`. The checkpoint that a purge asks for stores names and flushes no bytes, so the window lasts until the next flush. Having that checkpoint flush too would shorten it only where the new file is on its folder's shard, and would upload frames that are about to be deleted. It was not built.

**Last fix.** From level 4 the rename writes a publication note, which keeps the old file and lets the repair give it the name back. [What a salvage must tell](../what-a-salvage-must-tell.md) has the design. Test: `fsck.TestARepublishedNameKeepsAWholeVersionAfterEveryOrderOfCheckpoints`.
