# T13: `warm` reported chunks as loaded that the caches had dropped

Found by the tester of the operator's tools, a model.

## How it showed

400 MiB were warmed into nodes with 64 MiB of memory and empty disks. A read of them then took 33 to 46 GETs.

## Cause

A cache disk drops writes when it is 64 MiB behind, and `warm` had its answer as soon as a chunk was in memory.

## Fix

`warm`'s reads ask the node to keep the chunk. It fetches all of it, and answers once the disk's queue has taken it.

## Tests

`TestWhatIsToBeKeptWaitsForADiskThatIsBehind`.

## Cost

`warm` is no faster than the cache disks. One appended field in a read.
