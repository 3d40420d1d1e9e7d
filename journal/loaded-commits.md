# A commit under load

## The problem
A commit took 0.8 ms alone and 3.5 ms under load, with half the cores idle. We guessed at queues and wake-ups inside the nodes. At full size, a write took two round trips in a row, though [early answers](early-answers.md) should make that one and a half.

## The trace
Each process noted the time at ten points of each change, in shared memory. A script joined them by ticket and position, and followed the second replica to answer. Six nodes and four mounts shared one disk on a quiet machine of 32 cores,
with [stamped sectors](stamped-sectors.md) and none of the changes below. Each writer had a file of its own. These are means in µs.

| | 1 of 4 KiB | 32 of 4 KiB | those, journals in memory | 1 of 400 KB | 8 of 400 KB |
| --- | --- | --- | --- | --- | --- |
| To the owner | 106 | 241 | 293 | 798 | 1,780 |
| Building the record | 69 | 63 | 59 | 98 | 114 |
| Until its batch leaves | 98 | 64 | 54 | 221 | 172 |
| To the replica | 70 | 145 | 179 | 504 | 554 |
| Waiting for the sync before | 26 | **423** | 45 | 32 | 1,787 |
| Stamping | 3 | 24 | 10 | 142 | 408 |
| Writing and syncing | 307 | **651** | 23 | **1,514** | 3,837 |
| Waiting for the proof, or for other answers | 2 | **220** | 38 | **333** | 1,105 |
| Back to the client | 124 | 260 | 379 | 171 | 343 |
| The median call through the mount | 855 | 2,224 | 1,297 | 4,647 | 11,950 |

**The guess was wrong: it is the disk.** Of the 1,290 µs that 32 writers add, 980 are in the volume, and nothing queues at the owner. With journals in memory, 32 writers take 1.8 times as long as one.
`go test ./internal/server/volume -bench TwoOfThree` has the same six volumes with no network or owner. There a lone commit of 4 KiB took 319 µs, and each of 32 writers' took 1,066, which is 3.3 times as long. So the node's path was not redesigned.

## Early answers had switched themselves off
Replicas stop reporting while commits take over five round trips, since they then wait for disks. But the round trip was the shortest ever seen. Load made the full-size run's network several times slower than that, so the rule saw queues where the hop mattered most.
In the profiles, sending reports took 0.07 of the time of the changes themselves on a day node, and 0.36 on a lightly loaded night node. The rule now also goes by the recent round trip of heartbeats, which wait for no disk.
In `simulation.TestWritesAreStillAnsweredEarlyWhenLoadSlowsTheNetwork`, the share of early answers went from 2% to over 90%. Each such write crosses the network three times instead of four. That has not been timed on separate machines.

## What else was kept
Clusters took turns on the quiet machine, unless the row says otherwise. Times are medians in µs.

| Change | Without | With |
| --- | --- | --- |
| Files are filled ahead for large writes too: a lone write of 400 KB | 4,892 | 3,476 |
| The same, 16 writers of 64 KiB | 4,409 | 3,735 |
| The same, 8 writers of 400 KB | 12,073 | 11,070 |
| The runtime's monitor is hushed: a lone write of 4 KiB, and the nodes' CPU | 1,037; 1,811 | 988; 1,303 |
| The same, zoned, at 8 KiB | 2,829; 4,903 | 2,762; 4,015 |
| The same, 32 writers | 2,269; 747 | 2,219; 758 |
| A frame is born in its writer's zone: zoned writes of 8 KiB | 2,852 | 2,762 |
| The same, at 64 KiB and at 400 KB | 3,341; 5,279 | 3,213; 5,159 |

**Filling ahead** used to stop at writes of 256 KiB. With stamps it also saves the second sync, so now it stops only if such writes queue as well. The trial never stopped. It matters only until a volume's files are recycled.

**The monitor** of Go's runtime polls every 20 µs from the first system call after an idle spell. `base/hush` keeps one processor in a raw sleep, so no spell is idle, and the monitor backs off. It is then slow to replace processors that system calls block,
so the sleeper gives way unless two others are idle. It gains only on a lightly loaded node, and it rests on the runtime's behaviour, so time it again with each release of Go.

**A frame in its writer's zone** gains less than its one short hop suggests, because an early answer from the writer's own zone already had one. It also sends each byte between zones twice instead of three times.
The frame's create and rename become transactions, so this is done only where zones are 400 µs apart or more. At first any of the 16 files after a frame counted as one, which would have sent logs and a copied tree's small files away too. One short file with the same suffix now says no.
If all workers are in one zone, its nodes own all the frames, until they become slow enough for [the other rules](placing-frames.md) to send some away.

## Tried without gain

| Trial | Result |
| --- | --- |
| 32 batches in flight to a peer, not 8 | 2,210 against 2,269 with 32 writers, which is noise. |
| Reports always, or never, on the flat network | 2,207 and 2,342 against 2,269. Never reporting saves a third of the mount's CPU. |
| Sending 64 KiB to both replicas from two goroutines | 1,595 against 1,409. The wake-ups cost more than they overlap. |
| The owner's reader sends one large copy itself | Within the noise. |
| A request leaves in pieces of 64 KiB, not 256, so that both ends work at once | 3,552 against 3,691 at 400 KB, and 12,754 against 13,938 at 1 MiB, on a busy machine whose noise was 3 to 5%. That was too little for four times the system calls. |
| Starting the disk after each 128 KiB | Nothing certain for a lone writer, and 10,318 against 8,629 for eight. |
| `GOGC=400` | 4,846 against 4,892 at 400 KB, with more CPU, since new memory is dear. |

Pools for the owner's payloads and for packs were not built. On a day node of the full-size run, allocating those took 1.2% and 0.3% of the CPU, and readers share a payload, so it would need a count of references.
Batching the acknowledgments of reported records was not built either. An earlier trial saved a tenth of the CPU and no time, and every read of a fresh change would have to ask for them.

## Saving on close
- **A seek to the end** no longer waits for unsaved writes, or asks the owner. While the write lease runs, nobody else can change the size. `fstat` still waits: the owner sets the times, and a time that changed afterwards with no write would be a wrong answer.
- **A write of 128 KiB takes the lease at once.** In an earlier trial that gained 11% on a frame of 16 MiB.
- **A saved run leaves its memory to the next.** Getting new pages and punching them out had taken 36% of such a mount's CPU.

## All together
**The goals for a lone write are missed.** They were 2.5 times the floor flat and 1.45 zoned, at 0.4 of 0.5.0's CPU. Clusters of three nodes took turns on five cores of a machine with a load near 100, so trust only the ratios. Each cell has three runs.

| Against 0.5.0, flat | Median time | CPU of nodes and mounts |
| --- | --- | --- |
| A lone write of 4 KiB | 0.64, 0.56, 0.68 | 0.69, 0.72, 0.82 |
| 32 writers of 4 KiB | 0.87, 0.78, 0.88 | 0.92, 0.88, 0.89 |
| A lone write of 400 KB | 0.72, 0.81, 1.00 | 0.95, 0.97, 1.12 |

There `shoal bench lone` gave 4.0 to 5.4 times a floor that itself moved between 165 and 481 µs, and 0.5.0 gave 4.4 to 5.8. One zoned run on the quiet machine gave 1.67.
On the same five cores, `cp` of 256 MiB gave 159 to 170 MiB/s with `--save-on-close` and 75 to 95 without, where MooseFS gave 313 to 326. The goals were to be level, and to reach 0.7. The changes to saving on close were not timed one by one.

## What stands in the way
A lone write wakes eight sleeping threads in a row, at 25 to 75 µs each in a virtual machine, and its three syncs share one disk, where they take twice as long as one. With journals in memory it still takes 713 µs.
The nodes' profile is flat: syncs take 21%, sending 15%, the scheduler 12%, receiving 8% and building the record 6%. Only spinning removes the wake-ups, and in a prototype that took 2.7 times the CPU.

## More trials on small writes
Clusters of six nodes took 15 or more turns on a quiet machine of 32 cores, and five with 32 writers. Each trial shows the most that its idea could gain, without the care that it would need. None was kept.
A lone write makes 82 system calls in all: 20 reads, 16 futexes, 15 polls, 10 writes, 7 `statx`, and 3 each of `pwritev` and `fdatasync`. It switches threads 30 to 40 times.

| 4 KiB writes: median µs; CPU of the nodes and the mount | Lone, flat | 32 writers | Lone, zoned |
| --- | --- | --- | --- |
| Unchanged | 1,053; 1,549, 433 | 2,353; 718, 301 | 2,558 |
| The owner sends no reply after reports | 1,053; 1,524, 395 | 2,349; 690, 252 | 2,466 |
| The mount delays TCP's acknowledgments of reports | 1,087; 1,580, 442 | 2,399; 738, 293 | 2,492 |
| The owner's own volume is written first | 1,050; 1,601, 456 | | 2,524 |
| No check of the file's name | 1,037; 1,518, 434 | | |
| The mount hushes the runtime's monitor too | 1,046; 1,579, 444 | | |
| No reply, no acknowledgments and no check | 1,025; 1,479, 382 | 2,162; 681, 259 | |

Leaving out the reply saves 3 to 8% of the CPU. But a client whose reports are lost needs it, so it could only be delayed, and the timer for that would wake a thread just as the message does.

**Why `fstat` still waits under `--save-on-close`** (G9). The writer could choose the times of its numbered writes, from the owner's time at the grant. But another worker's `chmod`, link or unlink recalls no write lease, and each write surrenders the lease on the attributes.
So the mount could not know the mode or the count of links either. A fix needs both: times that a run carries, and a lease on the other attributes that a client's own writes leave standing.

In three later rounds on that machine, a lone write took 3.5 to 3.7 times its floor flat, and 1.63 to 1.74 zoned. It took 0.68 to 0.71 of 0.5.0's time, and 0.62 to 0.65 of its CPU. With 32 writers the median was 2.3 to 2.5 times a lone one's.
