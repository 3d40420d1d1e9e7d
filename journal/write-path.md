# The write path

## The problem
Every write is acknowledged only after two zones have synced it, so programs that write in small pieces wait for the
whole path each time. It was slow in three ways: a lone 7.5 KB write took three to four times as long as its sync, many
writers cost too much CPU, and a new volume's first burst was slower than later ones.

## How it was measured
Three nodes and one mount as real processes with four threads each, on new journals that share one ext4 disk, in a
32-core AMD EPYC virtual machine at a load of 20 to 70 from other work. A small driver wrote one file for each writer,
and read CPU time, context switches and dirtied bytes from `/proc`. `shoal bench frames-sync` and `create` are the
nearest commands. Builds ran side by side and took turns. Times moved by a third between runs, so CPU and counts carry
the conclusions. Figures are medians, with the worst run in brackets.

| seven runs each | median write, µs | nodes' CPU a write, µs | client's CPU, µs | MB/s |
| --- | --- | --- | --- | --- |
| 7.5 KB, 1 writer, mount | 901 (957) → 763 (850) | 1,331 → 1,133 | 270 → 203 | |
| 7.5 KB, 64 writers, Go client | 3,183 (4,231) → 2,824 (3,658) | 247 → 210 | 54 → 40 | 122 (93) → 138 (109) |
| 64 KiB, 16 writers, mount | 4,072 (4,571) → 3,674 (4,543) | 1,030 → 838 | 292 → 273 | 198 (182) → 231 (175) |
| 1 MiB, 4 writers, Go client | 11,732 (27,475) → 10,597 (40,017) | 10,987 → 9,220 | 2,300 → 1,215 | 300 (137) → 340 (83) |

## What one small write costs
Four network hops lie on its path, and it makes three syncs, of which it waits for two side by side. Before these
changes the three nodes together made 3 `pwritev`, 3 `fdatasync`, 6 `write`, 11 `read`, 11 `epoll_pwait`, 23 `futex`
and 16 `nanosleep` calls for it. The last two are Go's scheduler: waking threads, and its monitor, which polls while any
thread is in a system call. They take about 40% of the nodes' CPU; the owner's own work takes 5%.

With `fdatasync` left out, as an experiment, a write took 500 µs where it otherwise took 770. So most of the time goes
on waking sleeping threads in a busy virtual machine. [Fewer hand-offs](#fewer-hand-offs) removed a little of it. Spinning was not built.

The bytes are checksummed by the client, the owner and each replica. Each send copies them twice before the kernel, and
each receipt once or twice after it; `crypto/tls` and batching its records account for those.

## What was kept
- **The local cluster's connections can write without waiting.** Their wrapper hid the descriptor, so each frame cost a
  goroutine and two deadlines. A lone write fell from 1,010 to 907 µs, and from 48 context switches to 42.
- **The outbox refers to payloads,** and joins them one TLS record at a time in a buffer that stays in the cache. It had
  copied every part up to 8 KiB into a buffer that outgrew its pool.
- **A replica borrows its receive buffer,** since it has done with the bytes once they are synced. With the outbox, this
  took 64 KiB writes from 1,128 µs of the nodes' CPU to 993. The owner's buffer is still left to the collector: readers
  and retries share it, and all allocation together is now under 5% of a stream's CPU.
- **The client does not copy a write.** A call that returns before its payload is sent copies the rest then. This halved
  the client's CPU for 1 MiB writes.
- **Files are zeroed ahead only while writes average under 256 KiB,** or [less on a full queue](#zeroing-again). Zeroing is worth 380 µs to a lone small write (815
  against 1,195, and 1,214 with `fallocate`). For a stream it only adds to the disk's load: at 64 KiB and 16 writers,
  bytes dirtied for each byte written fell from 6.5 to 4.8. The threshold is reasoned from the next table, not searched for.
- **Writes end on a page boundary.** Otherwise each write to a file that has left the page cache first reads a page from
  the disk: `go test -bench ColdFile ./internal/server/volume` read 1.6 MB in 1,500 writes before, and next to nothing
  after. Its time did not change measurably on this disk.

## The disk
Three files written and synced at once, median µs (CPU µs for each write), the first of two runs:

| | `fdatasync` | `RWF_DSYNC` | `O_DIRECT`, `fdatasync` | `O_DIRECT`, `RWF_DSYNC` |
| --- | --- | --- | --- | --- |
| 7.5 KB, written before | 253 (85) | 271 (88) | 254 (74) | 256 (72) |
| 7.5 KB, `fallocate` | 395 (112) | 401 (116) | 334 (96) | 340 (102) |
| 7.5 KB, growing | 520 (148) | 532 (157) | 445 (124) | 426 (116) |
| 1 MiB, written before | 824 (215) | 746 (210) | 1,054 (161) | 1,290 (177) |
| 1 MiB, growing | 1,220 (414) | 1,123 (402) | 1,368 (190) | 1,010 (160) |

The slow first burst has two causes. A growing file doubles a small sync. And the page cache must find new pages, which
took 37% of the nodes' CPU in one run of 1 MiB writes; we suspect that the host backs a virtual machine's memory only on
first use. Both end once files are recycled. The second remains.

`O_DIRECT` removes it, and was tried end to end: 16 writers of 64 KiB went from 3,979 to 3,083 µs and from 940 to 850 µs
of CPU, and a lone write did not change. But the page cache is what serves fresh frames and flushes, and reading those
files back fell from 738 to 547 MB/s, on a disk much faster than a cloud volume. It was not kept.

## Three replicas or two
Three designs were built. The last two choose as the *spare* whichever remote replica missed the last commit.

1. **Three at once,** which is kept.
2. **The spare gets its records in batches, 4 ms late** (commit a73494e, removed in 9e527e5).
3. **The spare gets nothing until a commit is 50 ms overdue,** and then fetches the log (f7762e8, removed in d1d6e03).
   It was measured with its option forced on.

| | at once | late | two only |
| --- | --- | --- | --- |
| lone 7.5 KB write: nodes' CPU, µs | 1,237 | 1,013 | 847 |
| the same: mean µs, in three runs that alternate every 25 writes | 858, 978, 952 | 867, 1,065, 976 | 889, 1,100, 961 |
| the same: p99 | 1,517, 2,650, 1,716 | 1,561, 3,634, 2,038 | 1,731, 4,039, 2,192 |
| 4 writers of 7.5 KB on 12 nodes: CPU; p99 | 886; 2,911 | 783; 3,467 | |
| 16 writers of 64 KiB: CPU; MB/s | | 920; 246 | 790; 267 |
| stall when a replica dies with 128 MiB untrimmed, simulated | | 9 ms | 334 ms |

The guess was that fewer syncs on one shared disk would shorten a write. They did not: sending to both remote replicas
lets a commit take the faster, which is worth more. The late design was even merged on its CPU figures, and removed when
finer alternation showed its tail. Two copies save a seventh to a third of the CPU. But their stall grows with the dirty
bytes, and one lost zone leaves all unflushed data on one disk. A third replica that stores headers alone was not built;
it would have the same weakness.

## Tried without gain
These, like the trials of zeroing and `O_DIRECT`, were built on the late design and compared with it.

| attempt | result |
| --- | --- |
| Two syncs in flight on a volume | 16 writers of 64 KiB: 3,887 µs against 3,993. With 64 small writers, 8% more CPU. A disk with a longer latency might gain. |
| Two batches in flight to a peer, not four | No difference. |
| Socket calls that bypass the scheduler; `fdatasync` declared as blocking through a runtime internal | Up to a tenth less CPU for a lone write, within the noise, and no less time. |
| `GOGC=400` | 7% less CPU with many writers, within the noise. |

## Fewer hand-offs
A trace of system calls showed that each goroutine made ready on an idle node costs its waker 15 to 25 µs in `futex`,
and that the woken thread starts 40 to 80 µs later. A write made nine ready on the nodes: the owner's handler, three
senders, two replicas' handlers, two senders again and the waiting handler. Now it makes three, one for each disk (a982554):

- The goroutine that reads a change builds its record and sends it to both remote replicas.
- A replica's reader queues the records. The goroutine that has synced them answers every batch in that sync.
- Whoever learns of the commit shows the change and replies. A change that revokes leases or spans shards still keeps a
  goroutine, since it has more to wait for.

A sync cannot run on the reader: Go would then poll no socket until it returned.

Six nodes and four Go clients on a quiet machine of the same kind, two clusters taking turns every 200 ms. Median of
three runs, from 5e9dc46 to 422df75, which includes the rest of this page:

| | median write, µs | p99 | nodes' CPU a write, µs | nodes' context switches |
| --- | --- | --- | --- | --- |
| 7.5 KB, 1 writer | 929 → 922 | 1,588 → 1,488 | 1,725 → 1,580 | 43 → 38 |
| 4 KiB, 8 writers | 1,287 → 1,289 | 2,229 → 2,206 | 932 → 834 | 18 → 15 |
| 200 B, 64 writers | 1,769 → 1,739 | 3,451 → 3,228 | 347 → 336 | 4.3 → 3.9 |
| 64 KiB, 16 writers | 3,593 → 3,346 | 7,433 → 5,989 | 1,390 → 1,126 | 19 → 13 |

The guess was a sixth off a lone write's time and a quarter off its CPU. It got 1 to 4% and 5 to 10%. Half of that
write's context switches are the runtime's monitor, which wakes at the first system call after a pause and then polls.

The first version was a sixth slower for one client with 64 writers in one directory, in one run of two, and more
with a deeper pipeline: one reader made every system call, and nothing was batched. So a peer with three batches in
flight, and a connection whose frames arrive together, leave the write to another goroutine. That case is level again.

**Batches in flight.** Over a distance, four were too few: they bunch, and the next change waits for a round trip.
In virtual time, with 2 ms round trips, 0.5 ms syncs and 2,500 changes a second to each peer:

| small batches in flight | 4 | **8** | 16 |
| --- | --- | --- | --- |
| p99 of a commit, ms | 3.8 | 3.3 | 3.0 |
| batches for each change | 0.61 | 0.91 | 1.0 |

With 64 to 190 real writers 16 cost 5 to 8% more CPU than 8. Two lost a tenth of the rate, and one a fifth.

**The collector.** A node's heap starts near 15 MB, so a stream of payloads was collected all the time: 13% of the CPU
with sweeping and page faults. Nodes now carry 64 MiB of untouched ballast. With that, and fresh reads sent from their
records without being joined, `render-night --part composite` cost the nodes 22% less CPU for each task, in each of
three alternated runs on a busy machine. Small changes gain nothing.

## Zeroing again
Six files written and synced at once, MiB/s as the median of five runs:

| | growing | `fallocate` | zeroed first, 256 KiB at a time | written before |
| --- | --- | --- | --- | --- |
| 64 KiB | 410 | 405 | 409 | 735 |
| 256 KiB | 1,074 | 1,098 | 682 | 1,754 |
| 256 KiB, `O_DIRECT` | 1,096 | 1,132 | 815 | 1,884 |

So zeroing stopped at 64 KiB (eeee735), which was wrong: it made a lone writer of 64 KiB a quarter slower, since zeros
cost nothing while the disk has time. Now it stops there only if three writes in four end with more queued (40d9cce).

| also tried | result |
| --- | --- |
| Files of 32 MiB, with `fallocate` | 2 to 10% more for 16 writers of 64 KiB. Each joining node would zero four times as much. |
| Socket calls that bypass the scheduler, again | A seventh fewer context switches for a lone write, 4% less CPU, and no less time. |
| `GOMAXPROCS` of 2, or 1 | No gain for a lone write, and a lower rate with many. |
| `O_DIRECT`, reconsidered | Memory that a virtual machine had never touched took 61% of the nodes' CPU in one profile, half of it for the page cache. But a takeover replays headers one read at a time, and counts on that cache. Not built. |
| Writing the whole journal in idle time | It would give a first burst the rate of later ones. Sixty nodes on one disk would write 120 GB as they join. Not built. |

## What limits it now
The disk. `go test ./internal/server/volume -bench TwoOfThree -benchtime 4800x` writes to six volumes as a local cluster does,
with no network, owner or mount. The range of three runs on a busy machine, beside `shoal bench` a minute later:

| | volumes alone | through a mount | the goal needs |
| --- | --- | --- | --- |
| 16 writers of 64 KiB, new files, MiB/s | 362 to 427 | 225 to 282 | 360 with `O_SYNC`, 1,097 without |
| the same, recycled files | 427 to 540 | 328 | |
| a lone commit, µs | 283 to 520 | | 417 for each of `create`'s three, all else included |
| 64 writers, commits a second | 37,000 to 67,000 | | 39,000 for `create-own` |

With the journals on `tmpfs`, 16 writers of 64 KiB reach 669 MiB/s where the disk gave 295, and a lone write takes 530 µs
where it took 752. What is left of a lone write is four hops between sleeping processes, at over 100 µs each. With 64 small writers the nodes'
CPU goes on the scheduler (23%), sockets (18%) and the disk (11%), and 6% on building records.
