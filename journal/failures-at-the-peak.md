# Failures at the peak

## The problem
[A crash on saturated links](bugs/J17-crash-on-saturated-links.md) held writes for over 10 s, and five attempts had not closed it. This time we logged each large write's sending, arrival, admission and reply, and what each replica owed.

Every link carried 10 MB/s, and 32 jobs on four mounts each kept 1 MiB in flight. Three nodes then store about 8 MB/s, so the mean write takes 4 s with no fault. No change is possible for 3 s after an owner's death.
The floor is therefore a little over 7 s. The links were the local cluster's own, or the kernel's, shaped by `tc tbf` in network namespaces. All runs shared four cores of a busy machine.

## What the logs showed
For 6 s after the crash the links were full, and the writers got 1 to 3 MB/s. There were three causes.

- **The third replica's lag had no bound.** A write waited for it only during its first 2 s in the queue, and in a queue of 4 s none reaches the head that young. After the crash, commits waited for that lag.
- **Every waiting write came again.** The crash gives each shard of the survivors a new segment, which refused all that waited. Those 20 MiB took 2 s of the links.
- **A repeated write did not go first.** It took the turn of the last write admitted, and on a full link most of the queue shares that turn. Some waited 7 s more.

## The design
- A write that is in no log is carried to the shard's next owner on the same node. To its client that is only a request that arrived late, so nothing about tickets changes.
- A repeated write says how long it has waited, and goes ahead of all that are younger. Newcomers pass a write for 1 s, not 2.
- An older write still waits for a third replica that is half a second behind, for up to 7 s. It does not for a node in a zone with fewer nodes, which cannot keep up, or for one that is out of service.

| Three nodes, the longest write, s | The local cluster's links | The kernel's links |
| --- | --- | --- |
| Before | 9.4, 10.4 | 13.4, 13.7, 14.5 |
| The lag is bounded, and writes are carried | | 12.3, 14.6 |
| And repeated writes go by age | 7.3, 8.0 | 10.1, 10.5, 12.6 under BBR; 8.9, 10.9 under CUBIC |
| And an owner with a longer queue than its replica's has up to 2 MiB more in flight (not kept) | 7.8, 8.0 | 9.4, 9.6, 11.6 under BBR; 10.1, 10.7 under CUBIC |

## What it costs
Holding writes to the third replica took three nodes on the kernel's links from 8.1 to 9.0 MB/s to 6.7 to 7.7 under BBR. The higher rate had been borrowed from the third copy. The local cluster's links lost nothing, and six nodes store 14 to 16 MB/s.

## Six nodes at 80%
Six nodes on the kernel's links stored 14.3 MB/s in a closed loop. These runs offered 11.4, beside small writes and reads of cold files. Each cell is the longest call of one run, in seconds.

| | Write of 1 MiB | Write of 4 KiB | Read of that write | Cold read |
| --- | --- | --- | --- | --- |
| No fault | 1.7, 2.3 | 0.2, 0.2 | 0.4, 0.7 | 0.5, 0.4 |
| A node is killed | 5.5 | 2.6 | 1.2 | 0.7 |
| A machine vanishes | 4.6 | 2.8 | 0.9 | 2.2 |
| It vanishes under the closed loop | 7.2 | 2.9 | 0.9 | 1.6 |

The slowest large writes began seconds after the crash. The node that is left alone in its zone is then sent 11.4 MB/s over a link of 10. A silent machine takes 1.75 s to count as dead, so no read of its shards can go on within 1 s.

## A drain beside crashes
Six nodes had links of 25 MB/s, and took 16 MB/s of writes throughout. One was drained, and two others were killed 1 s and 19 s later, each for 6 s. The leaver's disk was deleted as soon as it was safe, and every frame was then read back without a further zone.

| Unflushed in the cluster, about half of it on the leaver | Safe to terminate after | Longest call | Largest node |
| --- | --- | --- | --- |
| 1.0 GB | 79 s | 4.0 s | 477 MiB |
| 2.6 GB | 192 s | 3.5 s | 645 MiB |

The time is linear, at about 7 MB/s of the leaver's data, and the longest call does not grow. The limit is the link of the leaver's zone-mate, which takes a copy of every new write, and had 9 MB/s to spare.
By extrapolation, a leaver with 200 GB needs 8 hours on these links, and 4 minutes on links of 25 Gbit/s under the same share of load. Two sizes cannot show that memory stays flat.

## What is left
Three nodes on the kernel's links still pass 10 s. Their longest write takes 6.3 to 9.5 s with no fault, since owners get equal shares of a link however many writers each has, and a single connection sometimes falls to 0.4 MB/s.
A write that is 7 s old when its owner dies cannot end within 10 s, unless leases are shorter.
With six nodes, the closed loop and journals of 400 MiB, writes took up to 10.6 and 13.7 s half a minute or more after the crash. Flushes then need their share of the links too, so that load is more than five nodes can carry.
