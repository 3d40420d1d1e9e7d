# J10: one job's small writes stopped everyone's frames

Found by the tester of the tier, a model.

## How it showed

Two processes wrote 8 KiB at random places in a sparse file of 200 GiB, with a sound bucket. Once the journals were full, another worker's writes of 256 KiB got no byte through for 12 minutes.

## Cause

The last eighth of a volume is kept for small changes. A steady load of them settles inside it and takes all that flushes free, so the volume never has room for a large one.
That was easy to reach, because a flush dealt chunks into packs by their length. A round was 64 chunks, however little of each was dirty.

## Fix

A volume reports how much room it has freed. While it is full for large changes, they may take half of that, which the owners share by their weights. With the bucket down nothing is freed, so the eighth still
serves small changes alone. Packs are dealt by what they will store, or by their share of the record if that is more.

One queue of turns for both kinds was the first idea. It fails twice: in an outage small changes would wait behind a large one that can never pass, and turns are kept by each owner, so it does nothing when the
frames are on another node than the small writes. Letting each small byte earn a large one fails in the second way too.

The first version worked the share out when a large change came. A tester of it showed that an idle owner was then credited with room that had been freed long before, and spent the whole eighth in an outage. The share now follows each answer of the volume, and is zero while that is not full.

## Tests

`TestASteadyLoadOfSmallChangesLeavesRoomForLargeOnes`, with both on one owner and on two, `TestRoomThatWasFreedBeforeAVolumeFilledAdmitsNoLargeChange` and `TestScatteredSmallWritesShareAPack`.

## Cost

One appended field in a replica's answers. A flush works out the recipe of a large chunk twice, which was not timed. The two kinds share by halves, and not by their numbers of clients.
