# A file that was republished by rename vanished in a salvage

**Found by** the tester of the operator's tools, a model.

**How it showed.** About 30 of 120 textures were gone, old and new, with nothing listed. `fsck --repair` removed their names and said that nothing was wrong.

**Cause.** The old file's shard kept its half of the rename, and the folder's shard lost the other. The name then led to an orphan, which the repair gave up, and which was purged after two minutes in any case.

**Fix.** As for [O4](O4-removing-a-name-after-a-salvage.md): nothing is purged until the repair, which gives the orphan its link back. The pause begins when the nodes go down, and not at the salvage, since an operator takes longer than two minutes. A name whose inode is really gone is printed as lost.

**Test.** `fsck.TestARepublishedFileOutlivesASalvageUntilItsRepair`.

**Cost.** As for O4.

**Left.** A shard whose flushes lag by more than two minutes before the disks are lost can still bring back a name whose inode was purged. The repair names it.
