# The main job and its number

## The problem

Shoal claims that its cluster can grow tenfold and shrink again while a farm renders, and that nobody notices. We needed
one job and one number to tune against, such that improving the number means improving that claim.

## The job

These options were weighed by reasoning. Only the last was built as the main job.

| option | why not |
| --- | --- |
| Bulk streaming, as `fio` does it | It measures disks and the network. A resize that drops every lease and chills every cache would barely show. |
| A metadata storm, as `mdtest` does it | Every call goes to a server, so it rewards a design with no client caches, and says nothing about whether caches stay right. It survives as `shoal bench metadata`. |
| Real renderers | They spend nearly all their time computing, so one machine holds a few dozen. They also check nothing that they read. |
| Render night: a renderer's file-system calls, without its arithmetic | Chosen. |

Each part of a task loads something that a resize could disturb. Failed look-ups rest on leases on absent names. Tiles
rest on open files and warm caches. Frames go through the journal in small writes, with no fsync to hide behind.
Republished textures and fresh frames need revocation to work while shards move.

## The number

The number is the p99 wait of a task while membership changes, over the same figure on the steady cluster.

- **A task's wait, not a call's.** A task makes over 2,000 calls, and most are cache hits of a few microseconds. If every
  task stalls once, fewer than 0.05% of calls are slow, and the p99 of calls does not move.
- **A ratio.** Both sides come from one run on one machine, so much of the machine cancels out. A ratio can also be
  improved by making the steady cluster slower, which is why the report gives both waits and tasks per CPU-second.
- **Growing and shrinking apart.** One starts cold caches and the other drains journals. Pooled, the longer window would
  dilute the other.
- **Windows stay open until caches are warm.** Otherwise a design could move ownership quickly and leave the cost of
  refilling caches outside the window.

## What back-to-back tasks hide

A worker that starts its next task when the last one ends takes no new samples during a stall. We measured this with
the benchmark itself, under virtual time, on a folder where each task waits 40 ms and which freezes once for 2 s. There
were four workers and a window of 10 s.

| tasks start | steady p99 | p99 in the window | tasks in it | worst | ratio |
| --- | --- | --- | --- | --- | --- |
| back to back | 40 ms | 40 ms | 803 | 2.04 s | 1.0 |
| on a schedule, 40 a second | 52 ms | 1.99 s | 423 | 2.03 s | 38 |

Back to back, the freeze touches four tasks of 803 and the ratio is perfect. On a schedule, every task that was due
during it is charged for being late. To repeat this, run
`go test ./internal/lab/bench/night -run TestAStallShowsOnAScheduleAndHidesBackToBack -v`.

Two smaller leaks follow from the same reasoning. A task that is due in the steady phase and runs on into a change is
charged to the change, or the stall would raise the ratio's denominator. Tasks that never got a worker are charged their
lateness up to the end of the run, or an overloaded cluster would drop its worst samples.

`--closed-loop` remains, because it is the way to find the peak rate.

## Checking every answer without slowing the job

| need | chosen | passed over, by reasoning |
| --- | --- | --- |
| Verify a tile at any offset | Each 8 bytes are a hash of (seed, name, version, offset). One core of an AMD EPYC virtual machine makes 7.2 GB/s and checks 7.5 GB/s. | Stored checksums need aligned reads. Slices of one random pool would reward deduplication. |
| Find staleness across processes | For each version, a process keeps when it last asked and got it, and when it first knew of it. The lists are compared at the end. | Messages between load processes arrive late, which hides short staleness, and they need a channel between machines. A log of every open grows with the run. |

The price of the second choice is that staleness between machines shows only if it exceeds the difference between their
clocks, and that most staleness is reported at the end of the run and not as it happens. Within one process the check is
exact.

## A wrong guess

We first thought that one earlier call makes a file warm. Through a mount, `shoal bench stat` then gave a median of
64 µs over 1 s and 2.9 µs over 8 s, because a mount keeps a name that has just changed out of the kernel's cache for 2 s.
The warm workloads now run for 3 s before they measure, on every file system.

## Known weaknesses

- At the default size a window has 100 to 600 tasks, so its p99 rests on the slowest one to six, and will vary
  between runs. The report gives the counts.
- A timer wakes a task late by 0.6 ms at the median and 1.1 ms at p99 (measured on a local folder), and that is charged
  too. It pulls the ratio toward 1 when a task waits only a few milliseconds.
- With many clients each runs few tasks, so their data caches go on filling after the warm-up. On 40 clients with a
  warm-up of 2 s, the median wait fell from 78 to 51 ms during the run, and shrinking scored 0.67. The report warns of such
  a fall; the cure is a longer `--warm-up`.
- "Warm" is judged from bucket GETs. A cache that refills from other nodes is covered only by the window's fixed minimum.
