# Tiles from a disk, and from the bucket

## The problem
A chunk's sixteenth read brought all 4 MiB of it into memory, so textures that outgrew the memory thrashed it.

## Promotion
A higher count only slows the thrashing, since every chunk reaches any count in time (reasoned). So a chunk's bytes fade as the disk serves others, and it moves
only if its share of the reads is such that all its equals would fit. A read also takes one turn on another goroutine in place of two, keeps its segment open, and uses a pooled buffer.

Three nodes and 64 threads of Go clients shared four cores, and read 1 GiB at random. The disk was in the page cache. Each row is one run, and the changes were not timed apart.

| | tiles of 8 KiB a second | a node's µs for one | its s/GB for reads of 1 MiB |
| --- | --- | --- | --- |
| 0.3.0, 32 MiB of memory a node | 1,140 | 2,130 | 2.95 |
| these changes, the same memory, before the zones' caches | 29,400 | 51 | 1.16 |
| with the zones' caches, so 100 MiB of memory for the 1 GiB of each node | 38,100 | 42 | 1.08 |
| 0.3.0, all in memory | 40,300 | 35 | 0.88 |
| bare TLS | 104,000 | 18 | |

The target was 40 µs. Of the second row's 16 µs over a read from memory, the three `pread` calls take about 7, and the turn on another goroutine most of the rest.
`RWF_NOWAIT` would save that turn, but only for pages that the kernel has, and few are at real sizes. It was not built.

Two changes followed, and ran once each against the code before them. A node keeps the place and the checksums of each large chunk in memory, so a tile takes one `pread`. A tile that is in memory
is answered on the connection's own goroutine.

| a node's µs for a tile | from disk, 64 threads | from disk, one thread | from memory, 64 threads | from memory, one thread |
| --- | --- | --- | --- | --- |
| before | 43 | 119 | 27 | 48 |
| after | 43, and 39 in a second run | 95, and 77 | 24 | 34 |

The guess of 7 µs was too high: most of it was the copy of the bytes, which stays. The gain should show on a real disk, which now makes a third of the reads (reasoned).

Render night's textures alone ran once each way on six nodes and twelve Go clients, on four cores, with 960 MiB of textures and no republishing. With a tenth of that in memory,
a task's 1,000 tiles took 1.29 times as long as from memory at the mean, and 1.58 at the median. The target was 1.5.

## Slow fetches
On separate machines, cold tiles took up to 1 s from a bucket that answers in 0.2. One sufficient cause is that each waited for its whole chunk, behind all the others.
That run has not been repeated. `TestColdTilesDoNotWaitBehindEachOthersChunks` reads 80 cold tiles in 0.8 s of virtual time, over a link of 100 MiB/s.

| | median | slowest |
| --- | --- | --- |
| waiting for the chunk | 2.48 s | 2.88 s |
| also fetching the tile's own blocks | 0.21 s | 1.86 s |
| and at most 32 chunks at once (kept) | 0.18 s | 0.42 s |

In the second row the chunks filled the tier's lane, and the small GETs queued behind them there. The price is up to two more GETs for such a tile.
