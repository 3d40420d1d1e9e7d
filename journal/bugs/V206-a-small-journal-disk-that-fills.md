# V206: a node with a small journal disk exited when another program filled it

Found on real processes by a tester, a model.

## How it showed

Each journal disk had 450 MiB free when its node started, so the node reserved 26 files. Another program filled the disks. Two nodes of three exited within seconds, each with 13 MiB written of the 235 that it had reserved.

## Cause

A file's size was a 64th of the limit, and the limit followed the room in the files. With under about a hundred files, each lowered the other down to 8 MiB and 128 KiB, and then the files ran out.
[The design](../full-disks.md) knew that spiral and wanted 128 files, but took no more than half of a disk.

## Fix

- A file stays as large as its reserved blocks, up to a quarter of the limit's reserve. So 24 files are enough.
- A volume always reserves those 24, and on a small disk makes them smaller, down to 768 KiB. At a start it goes by the blocks that its files have, so a restart on a full disk counts on no more than is there.
- A file that is cut after `--journal-size` was lowered keeps its overhang.

The finder also suggested 128 smaller files. Their overhangs alone take 136 MiB, so that was not built.

That fix had a flaw, which failed `TestAVolumeGoesOnWhileAnotherProgramHoldsItsDiskFull` in about one run of a hundred. A volume with a small journal that lacked the blocks of just one of its 128 files took that for a small disk.
At its next start it chose larger files, could grow none on the full disk, and refused to start. Files that are enough as they are now keep their size.

## Cost

The reservation may take more than half of a disk that has under 90 MiB free, or under 300 MiB with a journal of under 48 MiB. A node refuses to start with under about 32 MiB, where 13 were enough.
A node that has started on a small disk keeps its smaller files until its next start.

## Test

`volume.TestAVolumeOnASmallDiskGoesOnInWhatItHasReserved` and `TestAVolumeThatHasGivenUpSomeFilesOpensOnAFullDisk`.
