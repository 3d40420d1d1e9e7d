# The studio's whole peak

## The questions

The brief's peak is 4,000 clients, 25 GB/s of reads, 300,000 metadata operations a second and 1 GB/s of frames, all at once. [The best so far](separate-machines.md#the-studios-peak) was 5.8 GB/s, from the nodes' memory, with even traffic.
One machine cannot answer these, since its nodes share one disk and one set of processors.

1. From 6 nodes to 24, do reads from the cache disks, look-ups and frames grow in proportion, and at what share of bare TCP? How many cores does a node need for a full link?
2. If they do, can a larger cluster carry the whole peak for five minutes, through the drain of a quarter of them and a crash?

## The method

`shoal bench hot-set` is new, because `cached-read` was too kind: each machine read only its own files, evenly, and few enough for the nodes' memory. Now all machines read one set of files of 16 MiB.
A quarter of the visits follow a Zipf law, and the rest go anywhere. A visit opens a file, and reads all of it, a run of 4 MiB, or 32 tiles. Every byte is checked.

## Six nodes, and then 24

The 58 machines ran bf6f74a2: nodes of 6 cores with 256 MiB of memory cache, and 28 machines of Go clients. The hot set was 14 GiB. Each load ran alone, once, for about 20 s, back to back. The hosts took a core from the average node, and up to 3.5 from one.
Bare TCP let a node send 244 MB/s on average, but from 116 to 370.

| | 6 nodes | 24 nodes | the gain |
| --- | --- | --- | --- |
| Bare TCP, GB/s | 1.36 | 5.87 | 4.3 |
| Sent for reads, GB/s | 1.70 | 4.55 | 2.7 |
| Read by programs, GB/s | 1.04 | 3.39 | 3.3 |
| Look-ups a second | 103,000 | 432,000 | 4.2 |
| Frames in pieces of 64 KiB, GB/s | 0.26 | 0.95 | 3.7 |

So all three grow about as the links do. Bare TCP was timed with all 24 sending at once, and to one machine each, which is why six nodes could pass it. Four fifths of the bytes came from the cache disks. A node used 1.3 cores for its reads, half of that in the tunnel, so four cores are enough.

**A quarter of what the nodes sent was never read.** Every large read was then a run of 4 MiB, and read-ahead overshot its end. Studios mostly read such files whole, so the workload now does that in half of its visits, and reads a run in an eighth. The waste was still a fault of the client, which since 0b338220 reads ahead only as far as earlier runs have gone.

At 195 MB/s a node, the peak needs more than the 96 nodes that we had planned. The next run has 168, so that three quarters of them could nearly carry it.

## The whole peak, on 168 nodes

This ran 7ad59548 once, on 342 machines: 168 nodes of 4 cores, 24 stores, and 150 machines with about 4,000 Go clients. No mount took part. The hot set was 75 GiB, which is five times a zone's memory caches.
Reads and look-ups were held to a rate just over the target. Render night's light tasks wrote 58 full-size frames a second, and other machines read each one. After 110 s a quarter of the nodes were drained, which took 34 s. Soon afterwards another lost its power.

| | the target | over the five minutes | before the drain | in the 40 s of the drain | with 125 nodes |
| --- | --- | --- | --- | --- | --- |
| Read by programs from the hot set, GB/s | 25 | **25.0** | | | |
| Sent by nodes for all reads, GB/s | | 28.2 | 29.6 | 27.4 | 27.3 |
| Read from the cache disks, GB/s | | 24.1 | 25.2 | 23.6 | 23.2 |
| Look-ups a second, at the nodes | 300,000 | **301,000** | | | |
| Sent by clients, mostly frames, GB/s | 1 | **0.95** | 1.05 | 0.92 | 0.87 |
| Bytes read across a zone | under 5% | **1.0%** | 0.7% | 3.2% | 0.6% |
| Read from the bucket, GB/s | | 0.3 | 0.2 | 0.9 | 0.2 |

The programs' figure includes what their own caches answered, which we put at under a tenth. The nodes' includes read-ahead that was never read. The look-ups changed nothing, and the only changes were the frames' 40,000 writes a second.

**Nothing was stale, corrupt or lost, and no call failed. The gate of 10 s did not hold:** nine calls on four machines took longer, out of about 17 million reads and 90 million look-ups. The slowest that the nodes traced took 12.3 s.

| | took | typical and slowest 1% | the machines were | the last were last because |
| --- | --- | --- | --- | --- |
| A visit to the hot set | | 0.40 s, 4.6 s | Nodes sent 209 MB/s each, and then 253. They used 2.2 of 4 cores, half of that in the tunnel, and lost 0.5 to their hosts | A client waited for one node's connection, and asked no other |
| A look-up | | 11 ms, 0.32 s | waiting behind the reads in their tunnels | |
| A task with its frame | | about 20 s, over 80 s | waiting, as each of its writes crossed full links twice | |

So the links were the limit. Bare TCP, timed for 8 s just after the machines had started, gave only 188 MB/s on average, and from 35 to 379. The nodes later sent more than that, so we give no share of it.

### What went wrong

- **Our load fell short of frames.** Nine of the 150 shares of render night were ready too late, and 57 ended early when a process had filled its part of too small a `--frame-room`. Thirteen more could not audit, since their only address was a drained node's. So only 71 audited their frames, and the last two minutes had about 3,700 clients.
- **Nodes were taken out of service 99 times,** and 16 of the last 125 were out at the end. In 68 of those the reason given was a slow journal. Two such machines had really lost most of their processors. Another's bare syncs took 0.4 ms, and only its link was full.
- **The warm-up failed the gate badly,** with 164 calls of up to 70 s. One store machine was starved, so the objects that it held trickled, for every node alike. We first suspected the fetching from an old owner's journal, and read that code in vain.

Two changes followed, and neither has been run at this size. A read that waits behind a trickle asks another zone (5efd6c29), and a busy node that carries its share is harder to take out of service (3993427a, b2916a88).
