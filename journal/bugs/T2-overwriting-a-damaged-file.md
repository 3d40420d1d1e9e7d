# T2: overwriting a damaged file lost the new bytes

Found by the tester of the tier, a model.

## How it showed

A frame whose pack was lost was written again in place, as the manual advises. A flush fell in the middle. Afterwards a block of the new pack failed its checksum.

## Cause

Loss was recorded by spoiling a whole 16 KiB block. The block in which the writer stood had new bytes and lost ones, so the new ones went too, and each later flush spoilt it again.

## Fix

[The layers of T1](T1-a-flush-destroys-what-it-cannot-read.md) keep the new bytes apart from a damaged base. A record that is damaged in every journal had the same fault, since its neighbours shared its blocks.
An extent of a layer can now be marked `Lost`, so the loss is exact to the byte. Once nothing unreadable shows, the next flush writes the chunk whole.

## Tests

`TestADamagedFileThatIsOverwrittenAcrossFlushesHasItsNewBytes` and `TestALostRecordTakesNoOtherByteWithIt`.

## Cost

One appended field, in stored format 3.
