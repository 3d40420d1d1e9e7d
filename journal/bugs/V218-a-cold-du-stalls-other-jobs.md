# V218: `shoal du` of a large cold folder stalled other jobs, and took the node past its memory

Found on real processes by a tester, a model.

## How it showed

With no fault, another job's calls took up to 15 s, and a node of 528 MiB reached 821. The benchmark's planted trees did not show it.

## Cause

Each of 32 pages held a block for each of its 1,024 inodes, and the whole runs that had come along. Other loads waited until those fitted again.

## Fix

[Cold scans](../cold-scans.md) has the design, the options and the figures. The planter now numbers inodes as jobs do.

## Cost

- A wide load reads its indexes twice.
- A cold page of a large folder may have only about 130 names. Clients of 0.6.0 already take pages of any length.
- While the store throttles, scans are paced like flushes, and no longer like programs' reads.
- A new working set gets only a quarter of a full memory, until its blocks have been read again.

## Tests

`tier.TestAColdScanNeitherEvictsNorHoldsUpAJob`, `TestAmongManyColdPagesEachIsShortAndSoonDone` and `TestBlocksThatNobodyReadsGiveWayToThoseOnTrial`.
`shard.TestPagesOfColdScatteredInodesAreShortAndLackNoName` and `TestAWalkOfAColdFolderLeavesAThrottledBucketToJobs`.
