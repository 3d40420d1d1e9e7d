# Reading the cache disk directly

## The problem
A hot set of 40 TB comes from the nodes' disks, and much of it as tiles of about 10 KB. A tile from the disk cost its node 150 to 180 µs and read 26 KB, since checksums cover 16 KiB.
Each read also held a thread, and a third of a stream's time on the node went on a page cache that could keep a hundredth of the disk.

The floor is about 37 µs: 27 for a bare exchange over TLS, and 10 for a small direct read in a batch.

## The design
- **Chunks of over 128 KiB begin a page, and are read with `O_DIRECT`.** Smaller records stay in the page cache, which spares their neighbours a read.
- **Each has a checksum for every 4 KiB,** so a tile reads 14 KB on average. They are computed as the chunk is written, before its blocks are checked once more, so they hide no damage.
- **The padding and those checksums are records of their own,** which no index names. The layout is thus still 0.5.0's, and an upgrade keeps the cache. Old chunks are read by whole blocks until they are copied forward.
- **Short reads go to the kernel in batches** (`base/directio`). One goroutine submits what has gathered, and another is woken by Go's poller. Callers never enter the kernel, so a hung disk still only misses.
- **At most 16 long reads are in the disk,** and two MiB of writes.

## What each gained
One node with eight processors served 1.5 GiB from a virtual disk, with 128 MiB of memory, to one mount over loopback. The machine had 32 quiet cores (AMD EPYC), and its host may cache that disk.
Tiles had 4 to 16 KiB, and came from 64 threads. Each cell has three alternating runs.

| Tiles | Thousands a second | The nodes' µs for one |
| --- | --- | --- |
| Before (57720707) | 18.4, 17.7, 18.4 | 173, 180, 172 |
| Direct, by pages, with a thread for each read | 17.2, 18.0, 16.9 | 168, 160, 177 |
| In batches, by whole blocks | 28.3, 28.7, 25.8 | 93, 89, 98 |
| In batches through io_uring (36957da0), by pages | 28.6, 28.9, 27.1 | 97, 97, 104 |
| **In batches through native AIO, by pages** | 30.9, 31.5, 28.1 | 88, 85, 98 |
| MooseFS, with `O_DIRECT` | 11.8, 11.2, 10.7 | 285, 295, 309 |

A later series had two rounds in which the host took much CPU away. Its quiet round gave 90 µs, 68 with only two processors for the node, and 45 for a tile from memory. The disturbed rounds gave 63 and 79 with two processors.

A stream from the disk cost the nodes 1.76, 1.73 and 1.71 CPU-seconds a GiB before, and 1.29, 1.32 and 1.50 after. One from memory costs 1.15 to 1.19 on that machine.

## Wrong guesses
- **We expected direct reads and finer checksums to be the gain.** Nearly all of it is from not blocking a thread. Pages save 5% of the CPU, and almost half of the disk's bytes.
- **We expected io_uring to win.** It ends each read on the thread that submitted it, and Go's threads have by then gone on or to sleep, which probably costs a wake-up. Native AIO ends it in the interrupt, and Docker's default profile allows it.

## Writes beside a journal
On separate machines, flushes filled the cache disk at 250 to 640 MB/s, and the journal's syncs on the same disk then took 150 to 350 ms. The cache's writer had started each MiB and waited for none.
Here 400 MiB were cached beside a loop of small syncs, on a busy machine, four times each.

| | Cached, MiB/s | A sync, weighted by time, ms | The slowest, ms |
| --- | --- | --- | --- |
| Before | 1,062 to 1,253 | 13 to 45 | 41 to 88 |
| Waiting for the MiB before | 478 to 566 | 1.8 to 2.8 | 7 to 13 |

A cache therefore fills half as fast on this disk. It has not been run on separate machines since.

## Answering from the goroutine that reaps
A tile had passed through five goroutines. Now the one that reads the request starts it, and the one that reaps checks it and replies (`cache/disktiles.go`). A batch of more than eight is shared out, so that one processor is no limit.
These are three alternating runs on the same kind of machine, with the same load.

| The nodes' µs for a tile | 64 threads | 8 threads | Thousands a second, of 64 |
| --- | --- | --- | --- |
| Before (3791c6ee) | 86, 93, 94 | 190, 202, 214 | 30, 28, 28 |
| **The reaper replies** | 67, 74, 68 | 151, 176, 159 | 29, 25, 28 |
| And the request's goroutine calls `io_submit` itself | 78, 86, 91 | 147, 171, 173 | 25, 24, 23 |

We expected the third row to win, since it saves one more turn. But it gives up the batches, and each call into the disk's driver leaves the virtual machine. It would also let a hung disk hold a connection.

Three trials for long reads ran beside these, and none was kept. Cells are the nodes' CPU-seconds a GiB, for one stream.

| | |
| --- | --- |
| As it is | 1.36, 1.48, 1.47 |
| Buffers in huge pages | 1.51, 1.49, 1.47 |
| No check on the node | 1.33, 1.26, 1.40 |
| Records of our own after the TLS handshake, sealed without a copy | 1.34, 1.35, 1.33 |
| All three | 1.13, 1.12, 1.13 |

No trial made a stream measurably faster. So even a record layer of our own, with the review that it would need, does not reach the aim. On a Xeon, the node's time was 27% AES, 21% TCP, 17% checksums, 14% copies and 5% the disk.
What is left after those trials is mostly the first two, which only kernel TLS with a network card's help would remove.

## What stands in the way
The aims were 60 µs for a tile and 0.85 CPU-seconds a GiB, and both are missed.

- With idle processors, each of a tile's remaining turns wakes a thread. That is why eight threads cost twice as much as 64. The rest of its profile is flat, with 18% in `io_submit`, 17% in TLS, 13% in the socket and 7% in checksums.
- A stream from memory is already over the aim, in TLS and TCP. Leaving a long read's check to its reader gave 1.24, 1.25 and 1.29 s/GiB and no speed for one stream. It was not kept, since readers would then be the ones to find a damaged disk.
- The checksums that a node keeps in memory take 5 KB for each chunk, and at most an eighth as much as its memory cache. So 8 GiB of that cache covers 800 GB of chunks in use. A tile of any other chunk takes three reads and a thread.
- The page cache no longer extends a node's memory cache, whose default is still a seventh of the machine. A larger share has not been tried.
