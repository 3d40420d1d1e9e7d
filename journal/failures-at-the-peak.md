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

## What is left
Three nodes on the kernel's links still pass 10 s. Their longest write takes 6.3 to 9.5 s with no fault, since owners get equal shares of a link however many writers each has, and a single connection sometimes falls to 0.4 MB/s.
A write that is 7 s old when its owner dies cannot end within 10 s, unless leases are shorter.
