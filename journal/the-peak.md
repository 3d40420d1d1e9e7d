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

**A quarter of what the nodes sent was never read.** Every large read was then a run of 4 MiB, and read-ahead overshot its end. Studios mostly read such files whole, so the workload now does that in half of its visits, and reads a run in an eighth. The waste is still a fault of the client.

At 195 MB/s a node, the peak needs more than the 96 nodes that we had planned. The next run has 168, so that three quarters of them could nearly carry it.
