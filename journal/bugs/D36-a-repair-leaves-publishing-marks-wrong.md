# D36: a repair leaves the marks for publishing wrong

**Found by** a tester, a model, on real processes. It is also in 0.4.0.

**How it showed.** Files were moving into and out of a `--when-read-only` folder when the journals were lost. After the salvage and its repair, `chmod a-w` froze some that were outside, and left some inside mutable: 8 of about 230.

**Cause.** A file takes the mark from its folder as it moves. The salvage kept one half of the move, and the repair mended only the names.

**Fix.** From level 5, a repair ends by comparing such a file with the folders of all its names (`fsck/marks.go`). It changes the mark only if the file has not moved meanwhile, and freezes nothing itself.
A tester then found that the repair of a sound tree took the mark from a file that had been given it by name, and that a folder kept a wrong one. A mark now changes only while a salvage awaits its repair, and only if the inode names other folders than it is in.
A folder that was half moved out of a folder for publishing looks just like one that was half moved in. Both lose the mark, since a wrong one freezes files for good. The repair says so.
Another tester showed two more marks that were wrongly taken: from a file that had been linked at level 4, which lists only one folder, and from a named folder that was half moved into another folder for publishing.
A file now loses its mark only if it has thought itself in such a folder. From level 5 an inode also records that its mark is its own, which takes one more byte. [D39](D39-a-repair-takes-an-older-mark-from-a-half-linked-file.md) is left.
`TestARepairLeavesTheOwnMarkOfALinkFromBeforeTheUpgrade` and the test below were seen to fail without that.

**Cost.** From the code: one more reading of all entries, if the tree has a folder for publishing and a file in doubt.

**Test.** `fsck.TestAHalfMovedFileIsPublishedJustInAFolderForThat`, seen to fail without the fix. The tester's script then found no wrong mark in three salvages.
