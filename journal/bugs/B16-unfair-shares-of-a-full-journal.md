# B16: writers got uneven shares of a journal that kept filling up

Found by CI: `TestWritersWaitOutTheBucketAndThenShareItsRate` failed once. 0.2.0 has the bug too.

## How it showed

Four writers share a bucket that takes 3 requests a second. One had written its 48 pieces while the others had 21 or 22; the test demands 24.

| pieces of the last writer when the first is done | runs | least | median |
| --- | --- | --- | --- |
| 0.2.0 | 30 | 24 | 38 |
| before [B12](B12-signs-of-life-starve-flushes.md)'s second fix | 30 | 24 | 29 |
| with it | 30 | 20 | 45 |
| with 1 and 2 below, and other seeds | 32 | 30 | 36 |
| with all three, and other seeds | 40 | 32 | 37 |
| with all three | 300 | 30 | 46 |

We first blamed the flushes that yield, and a busy loop in the outage, since the test had taken 411 s in CI. A profile showed no loop: it takes 3 s alone, and CI's cores are crowded.

## Cause

Room comes in lumps, with the volumes full for seconds in between. A trace of each admission showed three ways in which the pace failed just then.

1. A volume weighed only the owners that had written in the last second. After a wait that was nobody, so an owner with three writers got what one with a single writer did.
2. The wait after a change was fixed as it was admitted. Whoever took the last of the room owed a second, and sat out the next lump.
3. Owners hear of room with their heartbeats, up to 300 ms apart and always in the same order. Below half full nothing is paced, so the first took most of it.

## Fix

An owner whose changes wait counts as a writer. A change is paid for at the present cost. For 600 ms after it was last full, a volume has large changes paced at their shares of its room, however empty it is.

Keeping an account for each owner was passed over: one that waits for another volume would fall behind for ever, and hold the others back.

## Tests

`TestWritersShareTheRoomOfEachFlushEvenlyWhereverTheirShardsAre`. The lone writer got 1.8 to 6.6 times what each of the others did, and now gets 0.9 to 1.2 times.

## Cost

One appended field in a replica's answers. For those 600 ms a volume takes no more than its free room each second. Throughput was not measured.
