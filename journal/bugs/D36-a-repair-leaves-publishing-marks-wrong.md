# D36: a repair leaves the marks for publishing wrong

**Found by** a tester, a model, on real processes. It is also in 0.4.0.

**How it showed.** Files were moving into and out of a `--when-read-only` folder when the journals were lost. After the salvage and its repair, `chmod a-w` froze some that were outside, and left some inside mutable: 8 of about 230.

**Cause.** A file takes the mark from its folder as it moves. The salvage kept one half of the move, and the repair mended only the names.

**Fix.** From level 5, a repair ends by comparing such a file with the folders of all its names (`fsck/marks.go`). It changes the mark only if the file has not moved meanwhile, and freezes nothing itself.

**Cost.** From the code: one more reading of all entries, if the tree has a folder for publishing and a file in doubt.

**Test.** `fsck.TestAHalfMovedFileIsPublishedJustInAFolderForThat`, seen to fail without the fix. The tester's script then found no wrong mark in three salvages.
