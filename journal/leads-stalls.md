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

## Not tried

- X53, X54, X62 and X63. X64 needs 10,000 clients, and X66 a soak of hours.
- Y15. One run of `upgrade-calm` was ended after four minutes, with no verdict.
- On full links, a flush logs that part of a sound file cannot be read.
- On full cores, `shoal status` says that a worker must go through other nodes, and blames the firewall.
- In an outage, a read of a file that had just been flushed waited for the bucket.
- Nodes that get SIGTERM a moment apart begin to drain in different epochs, so the first hands shards to the others. That was seen in virtual time, and its cost was not measured.
