# Pacing every flush

## The problem

Bursts of flushes set the p99 of a steady render night. As a journal passed 40%, every shard with 8 MiB flushed at once, at the link's full speed. Commits queued behind the PUTs, and the PUTs were slow enough to be hedged,
so the bucket was sent 1.3 to 1.5 times the bytes that it stored. A trial that gave all flushes a drain's fixed 4 MiB/s for each core took the p99 from 5.8 s to 1.2, on links of 25 MB/s. But no fixed rate carries the studio's 1 GB/s.

## Options

| Option | Verdict |
| --- | --- |
| A fixed rate for each core. | It was the trial. Faster writers would fill the journal to 65%, and the bursts would return there. |
| Pace the bytes within each PUT. | Reasoned only. It is the smoothest, but a slow PUT holds its pack's memory, and looks like a sick link to the timeouts. |
| **One queue for each node, at the rate of its writes.** | Chosen. |

The rate is 1.1 times the last 10 s of writes, and enough more to clear what waits in half of `--flush-after`. From 45% of a journal it doubles with each 4%, and at 65% nothing waits.
A shard that waits asks the policy again each second. So it leaves the queue once its data is overdue, or once the flushes before it have taken the pressure away. A flush that cannot wait is still charged, so the others make room for it.

A flush below 65% also leaves out the last 5 s of writes, or the younger half of its data. A chunk that was still growing would be stored twice.

**The pace alone gained nothing:** the p99 was 5.8 s with it, and 5.6 without. No shard of that load holds 8 MiB, so none was due before 65%, where nothing waits. The trial had also begun at 20%, which we had taken for a detail.
So the size that is worth a flush now falls smoothly, from 8 MiB at 30% of a journal to 1 MiB at 45%. Shards fall due one by one, and the journal levels off below the half at which it slows writers. That costs more PUTs only where journals are small for their shards.

A large PUT is no longer hedged while calls are late. Nor is it while others are under way, unless one that began later has ended promptly. That tells a stuck PUT from a full link with no estimate of the link.

## What it gave

Twelve Go clients ran five tasks a second, with frames of 1 MB, through 3 to 12 to 3 nodes. Links had 25 MB/s and journals 512 MiB. All had six cores of a machine that other work kept very busy. Each steady window had about 215 tasks, so its p99 is its third slowest.

| | Steady p99, s | Longest call, s | Bytes sent to the bucket, over those left in it |
| --- | --- | --- | --- |
| 0.5.0 | 7.5; 8.7 | 1.5; 1.6 | 1.04; 1.03 |
| 57720707, just before | 5.6 | 1.4 | |
| The pace and the hedging alone | 5.8 | 1.4 | |
| With the falling size too | 1.4; 1.8; 1.9 | 0.6; 0.9; 0.8 | 1.04; 1.03 |

The store counts the bytes, and probably misses a hedge that was cut short. So that column does not show what the hedging gains. The steady phase made 315 PUTs, against 262. The falling size was [later run without the queue](tricks-timed-alone.md).

Where links have no limit, no gain shows. On a machine of 32 cores with full-size frames, the steady p99 was 14.5 s against 16.0 for 0.5.0, whose host was far busier. It was set by starting programs, and not by frames.

## The checkpoint that gave way

`TestWritersDoNotWaitBehindACrowdOfSmallFlushes` failed once by chance, and then in 5 of 24 runs of the commit before the pace. A small flush gives way in a throttled bucket, and small meant few dirty bytes.
But a large flush has none left once its pack is stored, so the checkpoint that was to free the journal queued behind the whole crowd. Bytes that are flushed and not yet trimmed now count too. The longest of 60 runs took 15 s, against 60.

A trace of each PUT showed the frame's pack stored at once, and its checkpoint waiting 50 s. The stall is hidden whenever one more write gets in during the flush, so it comes and goes with small changes of timing.
`TestTheCheckpointAfterALargeFlushDoesNotYield` stages it, and failed 48 times of 48 without the fix.

| The frame's time in 100 runs, in virtual seconds | Least | Median | p90 | Longest | Runs over 45 s |
| --- | --- | --- | --- | --- | --- |
| 57720707 | 2.9 | 8.5 | 28.2 | 33.3 | 0 |
| 4dc4eb80, before the fix | 2.5 | 6.1 | 28.7 | 57.2 | 8 |
| 48e737b2, the fix | 2.6 | 5.8 | 9.5 | 24.4 | 0 |

A tail is left. In one run of 19 s, with an equivalent fix, the store refused a hurried checkpoint a dozen times in a row, and its pauses grew to 2 s.
