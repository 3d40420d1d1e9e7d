# T8: punched and truncated bytes stayed in the bucket

Found by the tester of the tier, a model.

## How it showed

Of 201 MiB, all but 4.8 MiB was cut off or punched out. The bucket kept 201 MiB, and the shard counted it all as live.

## Cause

Zeros and cuts weigh almost nothing, so they always became a layer. Nothing compared what a chunk stores with what still shows of it.

## Fix

A chunk that would store over twice what it shows, and 16 KiB, is written afresh. If over half of it is zeros, that is as one layer with no base. A chunk that an earlier release left so is mended at its next change.

## Tests

`TestPunchedAndTruncatedBytesLeaveTheBucket`. The model in `TestDataSurvivesFlushesThatRaceWithChanges` covers the layer with no base.

## Cost

The flush after such a cut reads the old base.
