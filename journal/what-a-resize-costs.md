# What a task waits for in a resize

## The questions

Growth in waves and [the prepared shrink](preparing-a-shrink.md) made a resize three to ten times as long, and neither had been shown to lower the p99. What does a task in a resize wait for that a steady one does not, and which parts earn their time?

No one instrument can say. One machine shares its processors among 60 nodes, virtual time has no processors or shared links, and thin links need small frames. So we used all three.
A trial build had a switch for each part, and counted each second's calls by kind. Render night now keeps the useful half of that: the time in **stalls**, which are calls of 20 ms or more, and the time that the host withheld.

## At real size, on one machine

Nine mounts ran whole tasks with frames of 10 to 25 MB and 2 GiB of textures, through 6 to 60 to 6 nodes, on 32 virtual cores. All disks were in memory, and journals reserved nothing ahead. The tree was small.
Each row is one run with one resize, so **a window has 140 to 550 tasks, and its p99 is one of its six slowest.** Every gate held, and no call took over 0.65 s.

First all processes shared the cores, at five tasks a second, on 3791c6ee.

| Network | Waves and stages | Steady p99, s | Growing | Shrinking | The host took, when steady | Kept up |
| --- | --- | --- | --- | --- | --- | --- |
| Flat | yes | 29.0 | 1.47 | 1.86 | 35% | no |
| Flat | no | 13.0 | 1.11 | 1.19 | 22% | yes |
| Zoned | yes | 18.5 | 1.85 | 1.98 | 21% | no |
| Zoned | no | 17.1 | 1.31 | 1.43 | 13% | yes |

These rows measure the machine. With 60 nodes it was 75 to 85% busy or stolen, and a `stat`, which never leaves the mount, took two to four times as long. That held at the peak too, when nothing moved.
Sixty idle nodes take 1.3 cores and 73,000 switches of thread a second, against 0.3 and 8,700 for six. So on shared cores whatever keeps 60 nodes running for longer scores worse.

**This is also where program starts of 12 s come from.** A start makes some 5,000 calls, and it took 13 s when the mean `stat` took 1 ms, with no slow call. On calm cores no start took over 1.8 s after the warm-up.
We did not see the earlier run's period of 24 s again, so its cause is inferred.

Then the night nodes got 12 cores of their own, as new machines would bring, and all else had 20. The rate was three tasks a second, and the code had the change of 958be396, on a slightly earlier base. Release 0.5.0 ran only the steady phase. The worst 30 s are in brackets.

| Network | Code | Steady median and p99, s | Growing | Shrinking | Stalls in a task, ms: steady, growing, shrinking |
| --- | --- | --- | --- | --- | --- |
| Flat | 0.5.0, while the host took 11% | 5.8, 13.3 | | | |
| Flat | new | 1.7, 3.6 | 1.31 (1.32) | 1.36 (1.46) | a few, about 35, about 10 |
| Zoned | 0.5.0 | 3.6, 9.9 | | | |
| Zoned | new | 3.4, 9.8 | 1.26 (1.40) | 1.17 (1.24) | a few, about 90, about 35 |

**The goal of 1.2 is missed,** and so is half of 0.5.0's steady p99, since the flat pair is not a fair one.

Stalls are at most 2% of a task's wait, and starts do not change. The slowest tasks write thousands of small pieces, and **a write is 15 to 50% slower for as long as a night node owns its shard.**
Flat, it took 0.85 ms when steady, 1.1 to 1.4 ms while growing and at the peak, and fell back to 0.9 ms as the shards came home, with all 60 nodes still running. So the cost is not the moving.
It is probably that 54 processes wake each other on 12 cores, and that a node with a tenth of the load is asleep when a write arrives. We did not separate those two. Only separate machines can.

## In virtual time

The same job ran on a simulated cluster with round trips of 0.8 ms, 24 Go clients and light tasks of 60 ms, which show every added hop. Windows had 380 to 1,000 tasks.

| | Growing | Shrinking | The shrink took, s | Its longest call, ms | The most that all nodes sent in a second, MB: growing, shrinking |
| --- | --- | --- | --- | --- | --- |
| Neither waves nor stages | 1.25 | 1.01 | 12 | 138 | 131, 116 |
| Both | 1.25 | 1.02 | 54 | 15 | 80, 73 |
| Both, without the last stage | 1.21 | 1.02 | 34 | 13 | 88, 117 |
| 30 spot nodes | 1.13 | 0.94 | 52 | 16 | 42, 77 |
| The same, with no wait for their caches to fall idle | 1.16 | 0.98 | 15 | 13 | 31, 81 |

The last two shrinks had the same p99, 96 ms. With free processors and links, a shrink costs nothing by any design. Growing adds about 15 ms to a task for 20 s, which fits a new cache node borrowing tiles from the old one. A real task would hardly show that.

## On thin links

Twelve Go clients ran six tasks a second through 3 to 18 to 3 real nodes, with links of 25 MB/s, on three cores of a busy machine. Each steady window had 285 tasks, and a p99 of 0.87 to 1.16 s.

| Growing | Ratio, in each run | Took, s | Stalls in a task, ms |
| --- | --- | --- | --- |
| At once | 1.75, 1.29, 2.02 | 10 | 120, 97, 168 |
| In waves | 1.15, 1.42 | 29 | 67, 99 |

| Shrinking, one run each | Ratio (worst 30 s) | Took, s | Stalls in a task, ms |
| --- | --- | --- | --- |
| No stages | 2.21 (2.21) | 12 | 113 |
| Preparing alone | 1.05 (1.06) | 34 | 56 |
| Waves alone, beside the gentle pushes | 1.04 (1.30) | 124 | 91 |
| Preparing and waves | 1.16 (1.36) | 76 | 80 |
| All three stages | 1.12 (1.49) | 121 | 53 |

An earlier try ran three such clusters at once on five cores. Their growths starved each other until nodes counted as down, and reads took up to 42 s, which failed the gate. That is the state of [V9](bugs/V9-growth-under-a-crowd.md), and we did not trace it further.

## What we chose

- **Growth keeps its waves,** and a shrink its stages. Both gain where links or processors are short. We had expected to delete them after the first table.
- **The wait for leavers' caches to fall idle is deleted,** in 958be396. It gained nothing in any run, and kept spot machines for 37 s more. Leavers still go a fifth at a time, since their connections closing together showed with 4,000 clients.
- **A shrink's waves stay, unproved.** Every good row shares the gentle push of only the chunks that were read again, and preparing alone did as well as anything, in a third of the time. But twelve clients cannot show what waves are for: with 4,000, handoffs paused for a fifth as long.
  Try them off on separate machines. Look first at the 8 s for which a node with late commits sits out, which was 35 s of one shrink.
