# T20: a node that started while the bucket was slow never flushed

Found by the third tester of the core, a model. An earlier fix made it, and no release had it.

## How it showed

Each request took 2.5 to 5 s. The running nodes coped, but one that was added could store no checkpoint, so the journals filled and all frames waited.

## Cause

A node notes its life in the history before its first seal. So that a read that hangs would leave time for the PUT, each had half of a fixed 5 s.

## Fix

Each request has the 5 s that one for the configuration has, so a node that can join can also flush.

The same tester found that `node drain` never returned in such a bucket. Its copy of the drained names had the same limit, lost every race with the planner's writes, and had to fit into the 10 s for which a command waits for a node.
Timeouts that doubled, which was the first fix, did not help there. The copy now looks first whether the planner has made it, and reads the history meanwhile.

## Tests

`watermark.TestAStartIsRecordedInASlowBucket` and `TestAccessThatThePlannerHasCopiedCostsTheTimeOfOneRequest`.

## Cost

`revoke` gives up on the second copy after four lost requests in a row, and not eight. It makes one more GET.
