# A crash on saturated links stalls writes for over 10 s

**Found by** the tester of the core, a model, as a lead. 0.2.0 does the same.

**How it showed.** Every link carries 10 MB/s, and 32 jobs each keep a write of 1 MiB in flight. Writes then wait 3 to 4 s among six nodes, and 6 to 7 s among three. After a node is killed, the longest wait was 12 s and 20 s in two runs with six nodes, and 28 s with three. With links of 100 MB/s and three nodes it went from 3.4 s to 7.3 s. Nothing is lost, and no call fails.

**Cause.** Two things. A crash has every shard that had a copy on the dead node flush at once. Each of those PUTs has a connection of its own, and all commits to a peer share one, so the commits get a small part of the link. With three nodes the writers' rate fell from 9 MB/s to 4 for 20 s, and with flushes switched off it did not fall.
The rest is the queue itself. A write that meets the crash has waited up to 4 s, waits 3 s for the takeover, and then joins a queue of 4 to 5 s again.

**What failed.**

| Attempt | Longest wait, six nodes | Three nodes |
| --- | --- | --- |
| Small offers, such as start records, go to the front of a peer's queue | 42 s | 26 s |
| That, and only 1 MiB in flight to a peer whose last batch took over 1 s | 19 s | 36 s |
| Batches and fetches are given up after 60 s, and not 5 s | 27 s | 26 s |
| No copying of closed segments at all, as an experiment | 11 s | 34 s |

Each is one run on a busy machine, and none was kept. These were tried later, with three nodes, where the unchanged build gave 23 s:

| Attempt | Longest wait, in each run |
| --- | --- |
| A window of 2 MiB for each volume, so that writes queue before they are appended | 26 s, 28 s |
| No flush at all, as an experiment | 14 s, 12 s |
| A node runs one of a crash's flushes at a time | 19 s, 15 s |

The last keeps the writers' rate, but was not kept. It still misses 10 s, and it would slow every drain, on good links too. To close the bug, flushes must give way when commits are slow, and a write that is sent again must go ahead of newer ones.

**Since then.** [Bounded queues](../bounded-queues.md) do both. With [several connections](../several-connections.md) too, the longest call among six nodes takes 5.3 to 8.4 s, in twelve runs. With three nodes the test still failed in two runs of four, at 10.4 and 12.3 s.
Clients take turns at an owner, so a mount that has many jobs at one of them waits up to 7 s there with no fault. A write that is that old when its owner dies has no time left for the takeover.
Also, each write that waits in admission is sent again when its shard gets a new segment, even on the same node.

**Admitting by age alone did not help.** On a full link no write is now passed for over 2 s, and the test still failed in one run of four, at 10.2 s. We then let no write be passed at all.
The longest writes took 16.5, 8.5, 14.9 and 15.0 s, against 10.0, 14.3, 10.1 and 9.1 s for the unchanged build beside it on four busy cores. That was not kept. Keeping a write's place through a new segment was not built.

**A partial fix.** A write keeps its bytes and its place through a new segment, repeated writes go by age, and the third replica's lag is bounded also in a long queue. [Failures at the peak](../failures-at-the-peak.md) has the figures, and what is left.
On the kernel's own links, writes still took up to 12.6 and 13.7 s. We first closed the bug with a sentence in the guarantees that excused this. That was a weaker promise, so the bug is open again.

A write [no longer waits](V212-a-crash-beside-a-slower-link.md) for a third replica that cannot catch up in time. That narrows the case of one slower link.

**Tests.** `mount.TestWritesGoOnSoonAfterACrashBehindALongQueue` shows what is left, on request. `mount.TestWritesGoOnSoonAfterACrashOnSaturatedLinks` is costly, and runs on request. In virtual time there are `shard.TestWritesThatQueueAreNotSentAgainWhenAReplicaIsReplaced`,
`journal.TestWritesThatHaveWaitedElsewhereAreAdmittedByAge` and `journal.TestAnOldChangeWaitsOnlyForAThirdReplicaThatShouldKeepUp`.
