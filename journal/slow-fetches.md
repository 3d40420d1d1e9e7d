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
