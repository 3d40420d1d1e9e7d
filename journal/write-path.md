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
on waking sleeping threads in a busy virtual machine. Only fewer hops or spinning would remove that, and neither was built.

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
- **Files are zeroed ahead only while writes average under 256 KiB.** Zeroing is worth 380 µs to a lone small write (815
  against 1,195, and 1,214 with `fallocate`). For a stream it only adds to the disk's load: at 64 KiB and 16 writers,
  bytes dirtied for each byte written fell from 6.5 to 4.8. The threshold is reasoned from the next table, not searched for.
- **Writes end on a page boundary.** Otherwise each write to a file that has left the page cache first reads a page from
  the disk: `go test -bench ColdFile ./internal/volume` read 1.6 MB in 1,500 writes before, and next to nothing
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

## What limits it now
With 16 writers of 64 KiB each volume is busy 83% of the time, in syncs of 330 KB that take 0.9 ms, because three share
one disk. Without syncs the same load reached 409 MB/s instead of 268. Creating files is limited elsewhere: 64 threads
made 10,500 a second through a Go client, and 950 through one mount.
