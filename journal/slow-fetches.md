# What slow reads were waiting for

## The problem
On separate machines, nearly all of render night's slowest calls were reads that spent 450 to 1,670 ms "fetching data". And `first-read` was 0.66 of MooseFS in the release's table, where one stream had been 2.2 to 2.6 times as fast in [another benchmark](streams.md).

## What they waited for
A patched node logged each flushed chunk and each fetch of over 30 ms. Render night ran for 80 s on six nodes and three mounts, zoned, with links of 60 MB/s, all on four cores. Each column is one run, with the same seed.

| Fetches over 30 ms: count, and their seconds | Before | After |
| --- | --- | --- |
| Of chunks that a congested node had flushed | 161, 33.8 | 4, 0.8 |
| Headers of textures that had not been flushed whole | 25, 8.4 | 10, 1.1 |
| All others | 70, 8.4 | 44, 6.3 |
| Chunks flushed while congested | 124 of 544 | 192 of 543 |
| Whole chunks that readers had fetched from the bucket | 150 | 17 |
| A task's wait for textures: median and p99, s | 0.66, 2.98 | 0.86, 1.61 |

**One commit of over 100 ms made a node send nothing to the caches for 5 s.** All that it flushed meanwhile was only in the bucket. Its readers then waited there, and so did its own next flush of a chunk that had changed since.

**`first-read` timed the bucket.** It writes 512 MiB as fast as it can, which congests the writers' nodes, and reads them at once. In one run 210 of 286 chunks were flushed in that state. The local cluster's caches have 256 MiB, and its bucket answers in 50 to 200 ms,
while MooseFS read from its servers' page cache. The other benchmark had warmed a cache that held everything.

## The changes
They were not timed apart.

- **A congested owner keeps what it flushes in its own cache,** which takes nothing of its link. It is asked after all other lenders, so a cold miss costs one more round trip. Having it say so in its answer to `Locate` would save that, but a tile would then wait for a whole chunk (reasoned).
- **A chunk that finds the disk's queue full leaves its name there,** and is written from memory later. One pack could fill that queue.
- **A header overtakes its chunk, as a tile does.** It had waited for all 4 MiB, since a read at a chunk's start may be a whole file.
- **A tile waits for its chunk only while chunks are prompt.** On a busy link it had waited 250 ms, and then for its own GET, which is the 450 ms of the tail.
- **`shoal bench all` gives its own cluster cache disks that hold the streams.**

## Eight streams fetched their bytes 1.7 times
Each stream took a third of the mount's cache for its read-ahead, so they evicted each other's windows unread. They now share that third (`fsclient/streamers.go`), and the nodes load the rest of a cold file ahead.
Every stream also stays within 16 MiB until a read has waited 30 ms. On four cores, eight streams from a node's disk went from 656 and 667 MiB/s to between 1,098 and 1,196, and from 2.5 CPU-seconds a GiB on the node to 1.4.

An even share alone still fetched 7% too much, since the first stream takes all before the others begin. Counting unread windows was dropped on paper: read-ahead that its reader has abandoned would hold the room until it was evicted.

## Read-ahead that nobody read
On 24 nodes with full links, only 74% of the bytes sent were ever read, and 61% on six. Part of that was the evictions above. The rest was read-ahead past the end of a run: after 1 MiB in order, a client fetched up to 24 times as much.

A client now remembers its last 32 runs from a file's start, and 32 from elsewhere (`fsclient/habits.go`). It reads ahead only as far as seven in eight of those went that had come as far. So equal runs are fetched at full depth with no waste, and one that outlasts them pays one wait.
`shoal bench hot-set` with two Go clients of 32 MiB had the nodes send 1.21 times what was read before, and about 1.0 after, in one run each on loopback. A few of its reads hit the client's cache.

Two options were dropped on paper. A gain that falls with the waste would slow every whole file, and still fetch a window too many. Cancelling at `Close` comes too late, since on a full link the replies are already queued at the node.

## Beside MooseFS
These are three alternating rounds on a virtual machine of 32 cores (AMD EPYC), flat, with all the changes above and those to [tiles](direct-cache-reads.md) and [sequences](sequences.md).
**Its host was busy:** it took 605, 65 and 109 processor-seconds from Shoal's rounds of about 70 s, and 166, 71 and 1 from MooseFS's of about 35. So the first round favours nobody reliably, and the third favours MooseFS.
The first four rows are set up as in [the entry on long reads](streams.md), and MooseFS is read with `O_DIRECT`. The rest are of `shoal bench all --sync --shape 7419 --duration 8s`.

| | Shoal | MooseFS | Each round's ratio |
| --- | --- | --- | --- |
| One stream from a disk, MiB/s | 1,279; 1,488; 2,125 | 745; 591; 780 | 1.7; 2.5; 2.7 |
| Eight | 2,051; 2,481; 3,345 | 1,327; 2,158; 2,500 | 1.5; 1.1; 1.3 |
| One stream of fresh frames | 1,128; 1,230; 1,533 | 369; 584; 606 | 3.1; 2.1; 2.5 |
| The nodes' µs for a tile from a disk | 97; 82; 60 | | |
| `first-read`, MiB/s | 855; 1,473; 1,014 | 239; 688; 749 | 3.6; 2.1; 1.4 |
| `first-read-8` | 877; 3,421; 1,985 | 611; 1,757; 1,852 | 1.4; 1.9; 1.1 |
| `fresh-frames`, tasks a second | 10.1; 14.4; 14.1 | 2.0; 8.3; 18.2 | 5.1; 1.7; 0.8 |
| Late frames, of 96 fresh ones of 12 MiB played at 24 a second during a render night | 96; 0; 2 | | |

The last row's night had four mounts and four tasks a second, with frames of full size. Its two late frames missed by at most 6 ms.
On a quiet machine half an hour earlier, without the hedges and the buffered frames, `first-read` gave 1,830, 1,868 and 1,747 MiB/s, and `first-read-8` 3,023, 2,951 and 2,978. MooseFS did not run there; its quiet rounds in [the release's table](figures-of-0.6.0.md) had 815 to 842, and 2,322 to 2,419.

So one stream meets its aim of twice MooseFS in most rounds, and eight are about at theirs of 1.3. These rounds settle nothing about `fresh-frames`, whose time is mostly its writes.
