# A salvage cut a file below its flushed size

**Found by** an earlier review of the salvage, a model.

**How it showed.** A file was given its size ahead and flushed. A write into its last part was lost, and the salvage cut the file short, or gave EIO for flushed zeros. An open file without a name went back to older bytes with nothing said.

**Cause.** The chunks could not tell an append from a write into a hole. A file without a name cannot be listed.

**Fix.** Each patch says how far the file reached into its chunk before, and a file is cut back no further. A file without a name gives EIO in each chunk that has lost a write.

**Test.** `fsck.TestASalvageKeepsAFlushedHole`, `TestAnOpenFileWithoutANameGivesAnErrorForALostWrite`, `namespace.TestUndoingLostWritesTakesNoOtherByte`.

**Cost.** One more number in each patch.

**Wrong guess.** Cutting off only the lost spans at the end, as before, changed which lost writes showed in the chunk. The model then found a block that was listed as unreadable and read as zeros.
