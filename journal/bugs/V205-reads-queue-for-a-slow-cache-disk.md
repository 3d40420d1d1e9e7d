# V205: reads queued for slow cache disks for up to 39 s

Found on real processes by a tester, a model. It was new in 0.6.0.

## How it showed

Jobs asked three nodes for 160 MiB/s of warm frames, and each cache disk fell to 40 MB/s. The jobs got 110 MiB/s, and their waits kept growing. Nothing said why.

## Cause

Sixteen long reads are in a disk at once. The others waited before it, outside the disk's deadline, however many they were.

## Fix

The queue knows how long a read keeps its place. A read that would wait for over 0.25 s by that measure is a miss at once, and any other is one after 0.5 s. The node logs that its disk is too slow.
While the node lacks the bucket, a miss has nowhere to go, so reads then wait their turn.

| queue | median read | longest read |
| --- | --- | --- |
| 0.6.0 | 8 s | 28 and 39 s |
| only a deadline of 0.5 s, as the finder tried | 3 s | 8.7 s |
| a refusal at once, and the deadline | 0.03 s | 2.8 s |

The last two rows are one run each. A deadline alone does badly because one miss asks up to three disks, and its own twice. In the last row the jobs kept their rate, and the disks still gave all that they could.

## Cost

What the disks cannot give now costs GETs, about 30 a second in that run. `status` still names a slow cache disk only if the others are quicker.

## Tests

`cache.TestALongReadMissesIfTheDiskHasNoTurnForIt` and `TestASlowDiskStaysBusyAndRefusesTheRestAtOnce`.
Both fail if no read is ever refused. The second also fails with the deadline alone, and the first if a read with no other source is refused.
