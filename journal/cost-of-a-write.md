# What a small write costs

## The problem
A lone write of 8 KB took 2.6 to 3.0 times as long as in a bare program that has the same messages and syncs, and that spins instead of sleeping. The goal was 1.75. Such writes are most of a render task's wait, and of its processor time.
**The goal is still missed.** This page has the trace, what each trial gained, and the limit.

## The trace
Six nodes and a mount ran on four cores of a busy virtual machine, under `perf`. The disk had ext4 without a journal. A write took about 600 µs, and the bare program 212.

| Along the path | µs |
| --- | --- |
| The kernel and the mount, until the request is sent | 60 |
| The owner, until the first copy is sent | 110 |
| A replica, until its disk begins | 70 |
| The second of three syncs | 260 |
| Its report, the mount and the kernel | 100 |

| The nodes' processor time, µs | A lone writer | 192 writers |
| --- | --- | --- |
| Writing and syncing | 170 | 26 |
| Go's scheduler | 120 | 17 |
| The runtime's monitor, which polls while any thread is in a system call | 115 | 8 |
| Building the record | 55 | 35 |
| Three reports to the client | 55 | 17 |
| Checking that the journal's file still has its name | 27 | 3 |
| Growing the stacks of new goroutines | 24 | 3 |
| **All, with sockets, TLS and idle work** | **950** | **260** |

The first column is from before the changes below, and the second from after some of them. A lone write makes nine messages, and the nodes switch threads 41 times for it.
Each call already ran to its end on the goroutine that had read it, and wrote its own frames. Two hand-offs are left. A sync needs a second thread to watch the network meanwhile, and the mount's reader must wake the request's worker.

## Trials
Commit 19efdc4e has each behind a letter, and a4006896 removed them. Fifteen clusters of three nodes took 50 turns. These are medians of the ratio to the unchanged build. Distrust anything under 3%.

| Trial | Time | Nodes' CPU | Mount's CPU | What became of it |
| --- | --- | --- | --- | --- |
| No check of the file's name | 0.89 | 0.90 | 0.97 | The check stays, but asks only for the inode number |
| Huge pages for the heap | 0.94 | 0.90 | 0.92 | Kept. A node takes about 30 MB more |
| No lease on the file's attributes | 0.97 | 0.96 | 0.96 | Renewals stop after 256 writes, until somebody asks |
| Socket calls that bypass the runtime | 0.98 | 0.96 | 0.99 | Kept through 0.5.0, which is 8371325a. Then deleted, since 2% is within this trial's noise, and they needed unsafe code. They [came back for idle processes](idle-processes.md) |
| The goroutines that sync are reused | 0.99 | 0.97 | 0.98 | Kept |
| Files are zeroed in small folios | 1.00 | 0.98 | 1.00 | Kept |
| A timer slack of 2 ms for the monitor | 0.99 | 0.86 | 0.97 | It needs a privilege, and would leave processors held by reads of a slow disk |
| Bypassing sockets, and syncs that are declared as blocking | 1.02 | 0.96 | 1.02 | No gain over the sockets alone |
| `O_DIRECT` with `O_DSYNC` | 0.99 | 0.99 | 1.01 | No gain |
| No proof file | 1.03 | 0.95 | 0.98 | The proof is not what makes a write slow |
| No reports from the replicas | 1.05 | 0.96 | 0.72 | They stay, since they save half a round trip between zones |
| The first seven together | 0.79 | 0.66 | 0.88 | |

A profile-guided build gained nothing, in 48 turns. Neither did pinning each process to a core.

The check was costly in a way that no profile showed. From Linux 6.13 on, a file whose times have been read gets a new one at its next write. Each sync then had a changed inode too.

## Wrong guesses
- **The first request for huge pages did nothing.** It marked the heap once a second, and by then new memory had been touched in small pages. The heap now grows by 512 MiB of untouched memory at the start.
- **Short trials flatter huge pages.** Their first 5,000 writes touch a new heap. Over 17,000 writes the gain was 3%.
- **The gains do not add up as the trials do.** What was kept took a write from 1.04 of 0.3.0's time to 0.90, and the nodes' CPU from 1.07 to 0.88. The mount still takes 1.15 times 0.3.0's CPU on four cores.

## On a quiet machine
Release 0.3.0 and 6e01346b, which has other changes too, took turns on 32 AMD EPYC cores with six nodes. Each cell has three runs. The host took much time from the first. The tree is Go's `encoding`.

| | 0.3.0 | 6e01346b |
| --- | --- | --- |
| A lone write, µs, where the floor was 479, 399 and 447 | 1,418, 1,001, 1,142 | 1,533, 911, 1,043 |
| The nodes' CPU for it, µs | 2,750, 1,793, 2,101 | 3,013, 1,553, 1,835 |
| 16 writers of 8 KB, MiB/s | 22, 56, 54 | 23, 60, 58 |
| The nodes' CPU for each of those writes, µs | 1,553, 840, 882 | 1,634, 833, 888 |
| 16 writers of 64 KiB, MiB/s | 96, 237, 228 | 93, 224, 226 |
| A lone write, zoned, µs | 2,623, 2,408, 2,445 | 2,737, 2,344, 2,451 |
| untar, zoned, ms | 4,487, 3,645, 3,692 | 4,266, 3,103, 3,171 |
| `chmod -R` twice, zoned, ms | 1,402, 1,165, 1,193 | 1,444, 1,156, 1,186 |
| `rm -rf`, zoned, ms | 834, 668, 671 | 818, 643, 655 |

[An earlier run](cheaper-changes.md#all-together) had the last two 14% and 9% slower than in 0.3.0. That did not show here, nor on four cores with the code from before these changes. Its cause is not known.

These are the rates of `shoal bench loads --duration 2s --sync` over MooseFS's, flat, in one run of each shape:

| Shape | 1 | 2 | 3 | 4 | 5 | geometric mean |
| --- | --- | --- | --- | --- | --- | --- |
| `job-starts` | 1.66 | 1.71 | 2.26 | 1.79 | 2.32 | 1.93 |
| `republished-tiles` | 1.71 | 1.06 | 1.61 | 1.48 | 1.09 | 1.36 |
| `fresh-frames` | 1.10 | 1.23 | 1.28 | 1.71 | 1.28 | 1.30 |
| `crowded-folder` | 0.49 | 0.48 | 0.50 | 0.40 | 0.44 | 0.46 |

## The limit
The bare program itself takes 1.5 times its floor once it uses Go's poller and a goroutine for the disk, as a node must. A request through FUSE adds about a quarter of the floor. So 1.75 leaves nothing for the file system's own work.
That work runs on cold caches, and its profile is flat. Spinning might keep them warm, at several times the CPU, and we did not build it.

## A crowded folder
A trace of `crowded-folder` had a create in progress for 84% of each mount's time. Its commit took 1,300 µs there, since all five commits of each task queue for the same three volumes. Look-ups and listings took 5% and 4%.
So only an answer before the commit would raise the rate much. [One was taken out](creates-through-fuse.md#taken-out-again) because it raised events for creates that failed.

An owner could instead say when it has logged the create, after which no rival can take the name. We did not build that. If the owner then died, the kernel would have raised its events, and would hold an inode number that the next owner may give to another file.
