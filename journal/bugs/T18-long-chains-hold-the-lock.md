# T18: a long chain of small writes held its shard's lock for seconds

Suspected by the review of the whole system, a model.

## How it showed

We timed the recipe of one chunk with single bytes written at random, on a busy machine: 32 ms for 8,192 unflushed writes, 0.76 s for 100,000, and 20.7 s for 300,000. That is about as many as a shard takes while the bucket is down.
It was not shown on real processes.

## Cause

The recipe keeps the ranges that no newer write has covered in one sorted slice, and each write moved half of it.

## Fix

The ranges are kept in parts of at most 512. The walk is still as long as the chain: one that moved next to nothing took 0.77 s for those 300,000.

## Tests

`TestGapsInPartsStaySmallAndAreCoveredAlike` checks the bound and the result. It times nothing.

## Cost

One more small allocation for each recipe. Not measured.
