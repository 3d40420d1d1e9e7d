# T4: a pack that was cut short took sound files with it

Found by the tester of the tier, a model.

## How it showed

A pack of 20 small files lost the last 16 bytes of its index. 17 files gave EIO, and `fsck` rightly found all their bytes sound.

## Cause

From the second small read of a pack on, the GET is stretched by up to 512 KiB to bring the neighbours. The stretch passed the cut, and the short object counted as damage to the chunk that was asked for.

## Fix

A stretched GET that finds damage is repeated for the record alone. The two other places that widen a GET, `fetchAround` and `PrefetchChunks`, already pass over its failure.

## Tests

`TestAPackThatIsCutShortStillGivesTheChunksBeforeTheCut`, which fails without the second GET.

## Cost

More GETs, only in a damaged pack.
