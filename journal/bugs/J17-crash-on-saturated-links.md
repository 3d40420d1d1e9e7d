# A crash on saturated links stalls writes for 10 to 40 s

**Found by** the tester of the core, a model, as a lead. 0.2.0 does the same.

**How it showed.** Every link carries 10 MB/s, and 32 jobs each keep a write of 1 MiB in flight. Writes then wait 3 to 4 s among six nodes, and 6 to 7 s among three. After a node is killed, the longest wait was 12 s and 20 s in two runs with six nodes, and 28 s with three. With links of 100 MB/s and three nodes it went from 3.4 s to 7.3 s. Nothing is lost, and no call fails.

**Cause.** Only partly known. The survivors have less bandwidth for the same load. Each shard then needs a new segment, and each step of that is a commit that waits in the full queues: the handoff of an idle shard took up to 16 s. A batch is given up after 5 s and sent again, and so is a fetch, which adds to the queues.

**What failed.**

| Attempt | Longest wait, six nodes | Three nodes |
| --- | --- | --- |
| Small offers, such as start records, go to the front of a peer's queue | 42 s | 26 s |
| That, and only 1 MiB in flight to a peer whose last batch took over 1 s | 19 s | 36 s |
| Batches and fetches are given up after 60 s, and not 5 s | 27 s | 26 s |
| No copying of closed segments at all, as an experiment | 11 s | 34 s |

Each is one run on a busy machine, and none was kept. So the time goes neither to the owner's own queue nor to work that is thrown away. With six nodes the copies that a crash sets off may be part of it, since they share each link with the commits as equals. With three there are none, and the cause is not known.

**Test.** `mount.TestWritesGoOnSoonAfterACrashOnSaturatedLinks`, which runs on request.
