# B17: a drain could wait for ever in a throttled bucket

Found by a developer of the tier, a model, in a loop over the tests. An earlier fix made it, and no release had it.

## How it showed

`TestDrainedNodeIsNotNeededEvenAfterAnotherLoss` failed about one run in 40. With a limit of 3 requests a second, `node drain` was still saying after 30 minutes that its second copy could not be stored.

## Cause

The copy of the drained names takes a read and a write. After a throttled request it began again from the read, at once, eight times over, and the command then repeated all that. The repeats used up the limit, so two requests never passed in a row.

## Fix

Each throttled request is repeated by itself, after a pause. So are those with which a node notes its life.

## Tests

`watermark.TestAStoreThatNeverTakesTwoRequestsInARowStopsNoLifeOrDrain`. In 120 runs of the first test the longest drain took 41 s.

## Cost

None that is known.
