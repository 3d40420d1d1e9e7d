# Machines that half work

## The problem

A node counted as alive if it answered a small ping, and a joiner got shards 1 s after it appeared. Scripts that put each process
in a network namespace of its own showed what that cost in the first release. Three joiners with a wrong MTU, or with a firewall
against workers, hung every worker for good. A hung journal disk went unseen until a crash elsewhere stalled calls for 40 s. A node that was stopped
for 0.9 s of each second raised the p99 of a write from 8 to 744 ms, and kept its shards.

## What to measure

| Option | Verdict |
| --- | --- |
| The latency of real calls | Passed over. It mixes in locks, cold reads and back-pressure, an idle node has none, and a relieved one could never show that it is well |
| The three watchers probe every node | Passed over. At 300 nodes each would move 19 MB/s, and a sick watcher sees everyone as slow |
| One probe that waits for the peer's sync | Passed over. A timeout would not say whether to replace the disk or the cable |
| Each node times its own timer and sync, and an echo from one random peer | Chosen. It costs each node 160 KB/s and four syncs a second, whatever the cluster's size |

The cache disk is timed by its real reads. A probe would be answered by the page cache, and an fsync there waits for all that is dirty.

Reports carry the raw samples of 15 s, about 20 bytes each. So the planner stays a pure function, and one that takes over loses nothing.

## Who is slow

A sick node is one end of 2 in 6 of a six-node cluster's echoes, so a plain mean blames everyone. Each direction is therefore averaged by witness, and
over a third of the witnesses must agree. Only one node is relieved in each plan, after which it is no witness.

An outlier takes 8 times as long as the median node, in each of three stretches of 5 s. Timeouts need only 3 s. A first version asked a third
of the witnesses for that too, and the planner's model showed a hiccup of 2 s relieving a node: in 3 s most witnesses have one sample. It now asks four fifths.

A burst into one folder saturates three nodes while the rest idle. The allowance therefore grows with the bytes that a node is asked for, by
nodes as well as by clients. A throttled disk does little work, so it is not excused.

The floor for links was 25 ms, and is 10. Even so, a node that lost a fifth of its incoming packets alone was relieved in only one run of seven, on a machine with a load
average of 100 to 300. With loss both ways it was relieved within 30 s.

## Sound nodes at the peak

At [the whole peak](the-peak.md), nodes were taken out 99 times with no fault, 68 of them for a slow journal. One such machine's bare syncs took 0.4 ms, and 1.2 ms at the 95th percentile.
The reports were not kept, so the cause is inferred. A stretch has 20 samples, and one stall of 0.5 s lifts its mean over the floor of 25 ms. The excuses for traffic did not apply, since all nodes carried about the same.

Relief pays only if the others have room, so two rules now weigh that. Both concern only a node that carries at least three quarters of what the typical one does.

- While the commits of most nodes are late, the time that its journal or link takes does not count.
- While it moves over 32 MiB/s, the floors are 250 ms for its journal and 100 ms for its link.

The price is that a disk or a link which is slow, but keeps up, stays until the load ebbs. Both rules were tested on the planner's model, and not on separate machines.

## One remedy

Relief could have been a fifth state. Sending the node back to `joining` needed none, and made joiners, returning nodes and outliers one case.

"Never relieve so many that losing a zone would stop service" would forbid relief in a cluster of three. Instead a relieved node that is alone in its zone
keeps the third copies, which no commit waits for. The cap of a third is then only about capacity.

Strikes belong to a boot. Carrying them over a restart would also hold out a node that crashes in a loop, but a restart is the operator's way to say "mended". Nodes that go down
together get none, or two cuts of a zone would idle a third of the cluster.
A node that is needed before its time out is over gets a strike back. In seed 406793 one cut cost a node three strikes in 5 s, and so 160 s out of service,
because it was pressed into service whenever another zone went down.

## What went wrong on the way

- With three bad joiners, **sound nodes were taken out**: the older rule for broken links blamed whichever end had most, and each sound node had three. A link to a node on probation now counts against that node alone.
- Readers kept to a relieved node's cache for 40 s, as they do for one that drains. The simulator found a read of 10.7 s.
- A planner whose large packets were lost relieved itself, and nobody heard of that epoch for 4 s. It now steps back when its own echoes fail.
- A handoff from a node that loses large packets should be given up after 2 s, and took up to 3.3 s. Guessing that the echoes' verdict came and went,
  we tried the recorded fault in its place, and nothing changed. The cause was [a gap between two planners](bugs/E5-nobody-plans.md).
- Relief alone was not enough for [hung disks](bugs/J4-hung-disks-of-one-zone.md) or [lost packets](bugs/B4-node-that-carries-no-data.md), and [far workers](bugs/B9-far-workers-blame-nodes.md) were bad witnesses.
- Early answers kept a client's connection alive while nothing that it sent arrived: 12.8 s in the simulator. Notices no longer count as signs of life.
- Suspending a slow worker changed nothing at first (58 files published, against 971 without the fault). Every open file has a lease on its size, and every overwrite recalled it. Overwrites no longer do.
- A probe is the first write after a restart. On a full disk it looped for ever, making a spare file and giving it up.

## Going round a broken link

Forwarding requests would have made the go-between speak for the client, whose id and deadlines are bound to its connection. It copies TCP bytes instead, and TLS runs end to end.

The client first asks another node whether the target is up, and only then tries an echo. In the other order, a client or a node that had just recovered would be reported.
A dead node costs each client one small call, and no tunnel. The go-between's list of such clients is also the evidence that most workers cannot reach a node.

A joiner waits for half of the clients to exchange 10 KiB with it. Clients used to spread their greetings over 10 s however few they were, so the spread now follows their number.

## Slow workers

Refusing new leases is not enough: 200 old ones at 2.6 s each keep writers waiting for minutes. So the holder's terms are also left to run out. Each node judges for itself, by the time that its changes have
waited, and one pause can never add up to the limit. A worker that stalls for over a second also has its serving process replaced, and the successor leases pages again. Publishing then kept a quarter of its speed (215 of 883), against
all of it with stalls of 0.6 s (764 of 718).

## Descriptors

A count of connections cannot know what the journal, the cache and the bucket have open. The kernel gives out the lowest free number, so a new connection's own number says how full the table is.
If the journal still finds none, it closes the newest client's connection. With a limit of 48 no node exits, but a journal of 64 files cannot fill either, and a large write waits.

## Details as of 0.6.0

A node is judged by useful work, against the other nodes. Four times a second it times how late it wakes, a sync of its journal, and
a message to one of twelve peers and back, of which at least every fourth is large (`probe`). Busy clients time such echoes too, and each node times its pulses. Reports carry the last 15 s, and the planner compares them (`server/planner/outliers.go`).
A link has two ends, so over a third of a node's peers must find it slow.

The remedy is **probation**. A node that is new, back from being down, or an outlier is `joining`: it owns nothing and caches nothing
until its probes are as good as the others', and its bucket and the clients have answered it. Each relapse doubles its time out. At most a third of the nodes are kept out,
though a further one that cannot flush still gives up its shards. All of this is done by ordinary handoffs and takeovers, so a wrong judgment costs only time.

A client that cannot reach a node tunnels its TLS connection through another, which reports that (`proto/route/detour.go`). A read of a disk is given up after 0.5 s
for another source (`stall`). A client that keeps changes waiting gets no leases for a while, except those that its kernel needs (`proto/lease/slow.go`).

These rules decide when a node is relieved of its work.

- **What is slow:** 8 times the median node, and over 25 ms: 10 ms between nodes, or 250 ms for a cache disk. A node that is asked for more than the median one may be slower in proportion. One that moves clearly more bytes is compared only with those that move as many, unless it takes 750 ms. When all are slow, none is relieved. [A busy cluster](#sound-nodes-at-the-peak) has higher floors, and [lost packets](lossy-zones.md) have a rule of their own.
- **How soon:** Within about 15 s. A disk that hangs or a link that loses large packets is noticed within 4 s, a node that workers cannot reach within 10 s, and stalled requests to the bucket within 20 to 40 s.
- **The bucket:** A node fails if it cannot store an object and read it back, though others can. It also fails if its GETs or PUTs of some size keep failing, are throttled or get no answer while another node passes that size, or if its small PUTs all take over 1 s while those of others are quick. A node that cannot reach the bucket hands off its shards within about 6 s, if nodes in two zones can.
- **Coming back:** By itself, after 15 s of good probes. It stays out for at least 20 s, which doubles with each relapse up to 43 minutes. A restart wipes the record.
- **Limits:** At most a third of the nodes are relieved, and service always keeps two zones. If a zone has no sound node, a relieved one keeps its third copies. A further node that cannot store gives up its shards while half of the nodes can, or in a stop while any can. A node whose journal hangs, or that carries no large packets, counts as cut off however many are out.
- **Whose word counts:** A worker's, if its credential may write, and if it finds the node 8 times as slow as two others.

`shoal status` names a node whose small requests to the bucket take from 250 ms to 1 s, or whose link loses a twentieth of its packets. Such a node keeps its work, so drain it if that lasts.
A stall of large requests is not noticed on a route where those of a quarter of the size take over 1.25 s.

A worker that has held writers up for 3.5 s caches nothing of that node's for a minute, and for longer each time. It keeps the leases on the sizes and pages of files that it opens, so changes to those still wait for it.
