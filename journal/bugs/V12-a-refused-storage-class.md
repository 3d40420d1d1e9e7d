# V12: one node whose storage class was refused stopped all writes

Found on real processes by a tester, a model.

## How it showed

One node had a `--storage-class` that the store answered with 400. It kept its shards, and three journals filled.

## Cause

The trial by which a node finds that it alone cannot store a pack was sent with no class, and so passed.

## Fix

The trial of a refused PUT has the class of a pack.

## Cost

Such a trial, on the node and on its witness, may be billed for the least time of storage of that class.

## Tests

`probe.TestANodeWhoseStorageClassIsRefusedIsBarred`.
