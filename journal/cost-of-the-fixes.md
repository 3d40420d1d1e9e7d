# What the fixes of 0.4.0's bugs cost together

## The problem

At 0044b00a, render night's p99 while growing was 8.5 to 28 s, where 0.4.0 had 3.7 to 6.3 s. A lone write of 4 KiB took 1.42 ms, up from 1.01. Those are three alternating runs each, on 32 cores of a shared host.
The commands were `shoal bench lone` and `shoal bench render-night --seed 1`, and every run held every gate.

| Figure, in each run | 0.4.0 | 0044b00a |
| --- | --- | --- |
| A lone write of 4 KiB, median in ms | 1.01, 0.95, 1.12 | 1.41, 1.42, 1.47 |
| A task's wait when steady, p99 in s | 4.53, 2.99, 5.50 | 4.37, 3.68, 7.98 |
| The same while growing | 6.33, 4.18, 3.72 | 8.51, 27.9, 14.1 |
| The same while shrinking | 5.31, 3.61, 3.92 | 5.94, 38.7, 11.1 |
| The machine's wait for its host's processors, in s | 191, 66, 109 | 74, 708, 217 |

The second run of 0044b00a ended with 355 tasks unfinished.
We suspected a new queue in resizes, from [the fixes for full links](calls-on-full-links.md).

## What we found

There is no sign of one. In those runs no call took over 0.55 s, and the resizes took about as long as before. A task makes thousands of calls, so its wait is the sum of many short ones.

We then took single fixes out. "Timeouts" gives files' attributes their timeouts again, which undoes part of [N26](bugs/N26-a-late-caller-keeps-attributes.md). "One sync" does not wait for [J13](bugs/J13-last-write-damaged-twice.md)'s proof.
These are short nights on 32 cores, from 6 nodes to 12 and back, in the order in which they ran. The host grew quieter throughout.

    shoal bench render-night --seed 1 --warm-up 5s --duration 10s --at-peak 1s --settle 4s --max-settle 4s

| Build | Tasks per CPU-second | p99 in s: steady | growing | shrinking | Longest call in ms |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 0.58 | 5.8 | 11.3 | 11.3 | 227 |
| All fixes | 0.44 | 7.1 | 19.6 | 16.3 | 315 |
| Timeouts | 0.54 | 8.0 | 15.7 | 13.7 | 338 |
| 0.4.0 | 0.72 | 4.7 | 5.9 | 6.0 | 213 |
| One sync | 0.57 | 5.8 | 11.1 | 11.3 | 261 |
| All fixes | 0.63 | 6.1 | 9.3 | 8.7 | 269 |
| Timeouts | 0.75 | 3.6 | 4.2 | 3.9 | 210 |
| One sync | 0.65 | 4.6 | 6.9 | 6.7 | 211 |

The wait in a resize follows the processor time of a task, whatever the build. Tasks start on a schedule that this machine can only just keep, so once each costs more they pile up, and the later phases are charged for that. 0.4.0 does the same when the host is busy.

To take the schedule out, we ran 16 workers back to back for 10 s, with three nodes and one mount on five cores of a busy machine. The builds alternated.

| Build | Tasks per CPU-second, in three runs |
| --- | --- |
| 0.4.0 | 2.92, 3.29, 2.37 |
| All fixes | 2.44, 2.43, 2.31 |
| One sync | 2.34, 2.48, 2.37 |
| Timeouts | 2.81, 2.52, 2.46 |
| Both, and a timeout in the reply that brings an inode | 2.71, 3.03, 2.79 |

## The verdict

A task takes about a fifth more processor time. The largest part is the requests that N26's fix adds. The second sync lengthens each write, but its share of the processors is lost in the noise.
With both fixes out, and those for full links left in, the cost is within 0.4.0's range. Both stay, since they prevent old attributes and an unseen loss.
The runs are few and noisy, so the shares are rough.

## With the later fixes

We then ran `shoal bench lone` and the short night on 0.4.0 and on 674309e1, alternately, on 32 cores of a shared host. Every run held every gate.

| Figure, in each run | 0.4.0 | 674309e1 |
| --- | --- | --- |
| A lone write of 4 KiB, median in ms | 1.21, 1.05, 1.30 | 1.97, 1.35, 1.90 |
| Tasks per CPU-second | 0.45, 0.76, 0.63 | 0.70, 0.49, 0.64 |
| A task's wait when steady, p99 in s | 6.50, 2.45, 6.08 | 4.16, 4.57, 7.53 |
| The same while growing | 19.9, 4.22, 11.2 | 5.00, 18.7, 8.72 |
| The same while shrinking | 18.3, 4.33, 11.2 | 5.31, 18.1, 10.1 |
| The time that the shrink took, in s | 6.3, 4.3, 6.0 | 5.8, 9.3, 10.1 |
| The machine's wait for its host's processors, in s | 305, 51, 238 | 32, 262, 132 |

A lone write takes 29 to 63% longer. The night's waits follow the host's load in both builds, so these runs cannot tell the two apart. The slowest run of each left about 40 tasks unfinished.
Two of the three shrinks took longer, and [a lighter night](leads-stalls.md) did not repeat that.

## With the promised close

The same commands then ran on 0.4.0 and on 19a1b5ce, which also has [O71](bugs/O71-a-forgotten-write-is-published.md)'s record of each close. Every run held every gate.

| Figure, in each run | 0.4.0 | 19a1b5ce |
| --- | --- | --- |
| A lone write of 4 KiB, median in ms | 1.09, 1.20, 1.06 | 1.48, 1.33, 1.30 |
| Tasks per CPU-second | 0.80, 0.84, 0.83 | 0.50, 0.70, 0.74 |
| A task's wait when steady, p99 in s | 4.17, 2.88, 2.58 | 6.89, 4.14, 3.76 |
| The same while growing | 5.42, 3.78, 2.90 | 17.7, 5.05, 4.08 |
| The same while shrinking | 3.19, 2.44, 2.40 | 17.1, 4.95, 3.97 |
| The machine's wait for its host's processors, in s | 43, 10, 19 | 252, 25, 10 |

In the two pairs on a quiet host, a lone write took 11 and 23% longer, a task 13 and 20% more processor time, and the steady p99 about 45% longer. The first run of 19a1b5ce met a busy host.
