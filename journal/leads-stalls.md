# Leads on stalls and failover

Each is a suspicion that a tester or a reviewer, a model, had left.

| Lead | Outcome |
| --- | --- |
| Machines that vanish at the end of their notice take journals that are still needed. | Reproduced, as [V10](bugs/V10-a-late-drain-loses-frames.md). |
| A drain under a lasting burst may never end. | Not repeated after [V7](bugs/V7-a-burst-stalls-writes.md)'s first fixes. Twelve nodes left within 41 s and 53 s, in the two runs that timed it. |
| A joiner is admitted at once if its zone's only node is silent for a second. | Reproduced in the planner's model, and fixed with [V9](bugs/V9-growth-under-a-crowd.md). |
| The script for EC2 does not fit spot instances. | Reproduced with a mock, as [V13](bugs/V13-the-script-for-ec2.md). |
| An outage just after a takeover leaves shards without successors. | It follows from the code, and was not run. [V3](bugs/V3-moved-shards-without-failover.md) says why it stays. |
| A store that fails only the configuration gives neither epochs nor consent. | The marked test of B31 shows that for throttling. |
| Overwrites waited 17 s in an outage of the bucket. | Their journal was full, by the record of the calls. The writes of 24 KB slowed from 20 ms to exactly 1 s and then stopped, which is how admission paces a filling volume. Small ones went on, and nothing changed when the paused node came back. |
| X43 and X58: seed 585 hung, and writes waited over 10 s in seeds 1193 and 1200120. | Not repeated, in one run of each. Seeds now draw other faults too. |
| X56: cold reads hang if most steady nodes get only SlowDown. | That is [B32](bugs/B32-most-nodes-get-only-slowdown.md). |
| X59: a write took 10.24 s in `hard-cases`. | Not repeated, in one trial. The longest stall that counts took 2.6 s. |
| X53: a call waited 190 s while three nodes joined an overloaded machine. | Not repeated, in one run. Six real nodes and two mounts shared one core with twelve busy loops, and the longest call took 1.6 s. |
| X54: an append took 10.1 s in an outage. | Not repeated. Three mounts appended to 24 logs through five outages of the bucket, four of them after a drain had begun. The longest append took 0.1 s. |
| X62: a dead worker's lock passes on late if a node fails near the end of its silence. | Reproduced, at 13.8 s, and not fixed. [The new owner counts the write lease afresh](carried-silence.md). Even without that, a takeover of 3 s that begins after 8 s would pass 10 s. |
| X63: a stop took 102 s when one node of six could store. | Reproduced and [fixed](bugs/X63-a-stop-waits-between-witnesses.md). The rolling restart of over 150 s may be no fault: in `upgrade-calm` each restart took 18 to 27 s, and one round of six took 157 s. |
| X64: 10,000 clients had two nodes declared down. | A smaller crowd showed [a bug of the local cluster](bugs/X64-a-crowd-ends-the-local-clusters-nodes.md), which is fixed. The run of 10,000 was not repeated. |
| Y15: calls of over 1 s in `upgrade-calm`. | One run from 0.4.0 missed that goal, with a stall of 1.9 s during the upgrade and calls of over 1 s after it. Nothing was lost or wrong. Compilers and another cluster shared its four cores, so it does not show that the upgrade is the cause. |
| Seven reads took up to 16.5 s during drains in outages of the bucket. | Reproduced only with more data than the caches hold. With room in them, no read took over 0.4 s in three runs. Without, 9 and 1 of 72 reads waited for the bucket in two runs with a drain, and none in one run without. That fits cold bytes, but the drain's part was not traced. |
| Shrinks took 9 to 10 s, where those of 0.4.0 took 4 to 6. | Not repeated, at 3 tasks a second on four cores. In alternating runs 0.4.0 took 4.0, 3.9 and 3.7 s, and this release 3.7, 4.9 and 2.4 s. Without its leavers' flushes, which we suspected, it took 3.5, 4.0 and 2.9 s. |

## Not tried

- A soak of hours, to show where the heap levels off. In 70 minutes it [still rose slowly](bugs/X66-departed-shards-keep-their-memory.md).
- On full links, a flush logs that part of a sound file cannot be read.
- On full cores, `shoal status` says that a worker must go through other nodes, and blames the firewall.
- In an outage, a read of a file that had just been flushed waited for the bucket.
- Nodes that get SIGTERM a moment apart begin to drain in different epochs, so the first hands shards to the others. That was seen in virtual time, and its cost was not measured.
