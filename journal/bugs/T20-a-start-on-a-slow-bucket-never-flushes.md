# T20: a node that started while the bucket was slow never flushed

Found by the third tester of the core, a model. An earlier fix made it, and no release had it.

## How it showed

Each request took 2.5 to 5 s. The running nodes coped, but one that was added could store no checkpoint, so the journals filled and all frames waited.

## Cause

A node notes its life in the history before its first seal. So that a read that hangs would leave time for the PUT, each had half of a fixed 5 s.

## Fix

A try that runs out of time gives the next twice as much, until each request has 10 s. That is twice what a request for the configuration has, so a node that can join can also flush.

## Tests

`watermark.TestAStartIsRecordedInASlowBucket`.

## Cost

`revoke` gives up on the second copy after three lost requests in a row, and not eight.
