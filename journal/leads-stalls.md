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

## Not tried

- On full links, a flush logs that part of a sound file cannot be read.
- On full cores, `shoal status` says that a worker must go through other nodes, and blames the firewall.
- In an outage, a read of a file that had just been flushed waited for the bucket.
- Nodes that get SIGTERM a moment apart begin to drain in different epochs, so the first hands shards to the others. That was seen in virtual time, and its cost was not measured.
