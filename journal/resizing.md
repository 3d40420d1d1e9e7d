# Making a tenfold resize cheap

## The problem
A resize moves only authority, and the simulator agreed: a handoff paused a shard for a few milliseconds, and revoked
nothing. On one machine, 6 -> 12 -> 6 with four mounts could not be told from a steady cluster. Then we ran 4,000 clients
through 6 -> 60 -> 6 on separate machines, and the p99 rose 39 times. Nothing was wrong with the handoff. What hurt was
everything that is paid once for each client and node, or once for each chunk, and that all fell due in the same 3 s.

## The runs
Virtual machines 2 ms apart, on a network that costs them CPU for each packet. The six day nodes had 8 cores. 4,000 Go
clients started 200 tasks a second, with frames scaled down. Each row is one run, and each has the changes above it.
Several things changed between rows, so the table does not say what each was worth. Profiles and the nodes' byte counts
told us what to change next.

| run | commit | what changed | growing | shrinking | longest call |
| --- | --- | --- | --- | --- | --- |
| 1 | near `first-version` | 200,000 files, 10 load machines, 2-core night nodes | 38.8× | 16.9× | 18.6 s, a failed gate |
| 2 | on the way to 073dce6 | a lease on contents; connecting ahead; borrowed blocks; a background connection; three pauses at once | 5.3× | 120× | 90 s, a failed gate |
| 3 | 073dce6 | relayed heartbeats; paced pushes and flushes; merged read-ahead | 4.1× | 5.6× | 3.35 s |
| 4 | the same | 25 load machines, 4-core night nodes | 1.80× | 23× | 8.9 s |
| 5 | d9e22e2 | 2 million files; handoffs paced by holders; gradual adoption; paced repair | 1.51× | 1.77× | 310 ms |
| 6 | 188d7ae | one notice for each holder; a faster pace, with a longer limit; smaller frames | 1.47× | 1.14× | 830 ms |
| 7 | the same | nothing | 1.80× | 1.18× | 390 ms |
| 8 | 82a5673 | a node killed at the peak | 1.61× | 1.14× | 472 ms, and 3.15 s at the kill |
| 9 | 5e6051b | 570 tasks a second, half of the peak | 6.25× | 4.39× | 6.7 s growing; 37.6 s once the store's disk was full, a failed gate |

One more run, between 4 and 5, is left out: its first share of the load did not start, so nobody republished.

## What cost so much, in the order we found it

**A republished texture sent its readers to its owner.** A rename over a file changes the old inode's link count. That
revoked its one lease, and then it counted as write-hot, so thousands of tasks that held it open read each tile from one node.
The contents now have their own lease, which only a write or a truncation revokes.

**430,000 TLS handshakes.** 4,000 clients each needed two connections to each of 54 nodes, at the moment that their first
request went there. A joining node now tells clients that it exists, they connect over ten seconds, and it takes shards only
once their arrivals have died down. Nodes connect to each other ahead too, since a handshake inside a handoff is part of its pause.

**A 4 MiB copy in front of an 8 KB read.** Nine chunks in ten change holder, and six nodes have them all. The new holder now borrows
just the blocks that are asked for, and takes the whole chunk on a background connection, two at a time. Each client also turns to
the new table at a random moment within 10 s, so the first few have the chunks moved for the rest.

**500,000 heartbeats and pings a second.** At 60 nodes the *steady* p99 was twice that at six. From eight nodes up, a client now
sends all its heartbeats in one parcel to one node, and nodes pass them on in batches. A lease still counts from when the client sent the
parcel, so a slow or dead relay costs only time. After that the p99 at 60 nodes was about half that at six.

**Fifty-four nodes emptying into six.** Cache pushes, flushes and repair copies filled the network of the six that stayed. Slow reads
then made read-ahead fetch the same blocks again, which was the collapse in run 2. All three are now paced by the receiver, and
read-ahead is merged with the reads that it overlaps. Run 4's stall was the last of these: repair copies shared a connection with appends.

**Following a move.** Each of a shard's holders is told, and renews at the new owner. With 4,000 holders on most shards, that is
4 million follow-ups. A holder now hears of each new owner once, and a node lets 2,500 holders a core follow each second.

## The pace

| holders a core each second | longest wait for a turn | balanced after | growing | shrinking |
| --- | --- | --- | --- | --- |
| no limit (run 4) | | about 3 s of moves | 1.80× | 23× |
| 1,000 (run 5) | 12 s | 47 s, over the goal of 30 | 1.51× | 1.77× |
| 2,500 (runs 6 to 8) | 20 s | 26 s | 1.47× to 1.80× | 1.14× to 1.18× |

The wait has a limit because the planner gives up on a handoff that does not finish. At 12 s, 500 shards reached it together.

## Heartbeats were relayed before leases
The first idea was that node caches take leases from owners and lease them on, so that a recall is a tree. We measured the direct recall
first: 66 to 75 ms for 4,000 holders, with both ends in one process. The profiles put the cost in heartbeats, not recalls, so we
relayed those. A relayed heartbeat needs no state on the relay and no second fencing argument, and a relayed lease needs both. Relayed
leases were [built and measured later](relayed-leases.md), and lost to relaying only the recall.

## A stale read that was a clock
Run 8 failed the stale gate once: machine 9 got an old texture from a call begun 115 ms after machine 11 knew the new one. We had
allowed 100 ms between clocks, without measuring. Timing 40 UDP echoes from each machine put those two at +74 and -73 ms, the extremes
of all 25, so the call had begun about 30 ms *before*. With every machine's offset taken out of its 28,000 sightings, the run passes
at 10 ms. It fails at 3 ms, which is within the error of the offsets.

## Wrong guesses
- We took 200 tasks a second for about half of the six nodes' peak. Measured afterwards, it is a sixth.
- We expected the handoff pause to be the problem. At tens of milliseconds, it is small beside what followed it.
- We expected growing to be the hard direction. Shrinking was worse in runs 2 to 5, because 54 nodes can send faster than 6 can receive.
- Run 3 looked like a server limit. Its ten load machines were out of CPU.
- Virtual time counts round trips, not CPU or bytes, so the simulator could show none of this.

## At half of the peak
Run 9 left a guess: that handoffs should follow the node's load. It was wrong. A second series recorded each machine's
packets and each node's calls by method, second by second, and every bad stretch turned out to be work that need not be done.

It ran on 40 load machines of 4 cores and night nodes of 2, about 1 ms apart. Each machine's network is one thread, which
is what gives out first. Each row is one run, and has the changes above it.

| run | tasks a second | what changed | steady p99 | growing | shrinking | longest call | p99 pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 570 | nothing | 479 ms | 2.91× | 3.39× | 1.56 s | 168, 283 |
| 11 | 570 | polling ahead; the grantor's finer locks; a tree of copies; readers stay with leaving nodes; leaving owners flush (80236ca) | 433 ms | 0.86× | 5.49× | 5.19 s | 21, 951 |
| 12 | 570 | they do not (667c5ca); a handoff warms from the latest runs; unlinked files are not cached | 396 ms | 0.96× | 0.81× | 356 ms | 25, 21 |
| 13 | 800 | [smaller tiles](tile-reads.md) and relayed heartbeats at six nodes, which raised the peak to 1,524 | 711 ms | 1.40× | 6.73× | 4.4 s | 42, 141 |
| 14 | 800 | the tree includes leaving nodes; half as many copies; relays drawn again; every drain flush paced | 411 ms | 2.01× | 1.79× | 779 ms | 25, 42 |
| 15 | 800 | a flush fetches each record once | 398 ms | 1.42× | 2.05× | 2.19 s | 30, 35 |

Run 13's ratios are from one load machine, since two others' records were not collected. Its steady phase also read from the bucket.
[Scaling](figures-of-earlier-releases.md) has the runs that followed, with night nodes of 4 cores as in runs 4 to 9.

**Telling holders to follow.** Each of six old owners told each of 4,000 holders about each of 54 new ones: 11,000 polls a second
at a node that otherwise had 400. Clients now poll a node from when they greet it, and for as long as they have any lease. The new owner
names its pollers when it asks for the shard, and only the others are told. Having the new owner ask afterwards for those that it lacks
would have been one more call. Telling nobody would hold up a change for a heartbeat in small clusters, where a node serves before it is greeted.

**Who flushes in a drain.** The leaving nodes are idle while their shards wait for a turn, so it seemed free to have them flush.
But the older half of their records was on the six day nodes, and 54 paces add up to nine times six. They flooded both the day nodes and the
bucket, and a handoff that needed a run from the bucket paused for 2 s. The staying nodes now flush, at their own pace, and have the time
because readers keep to the leaving nodes until those go, or for 30 to 40 s.

**Copies of a hot texture.** Some 36 nodes each took a republished chunk from its first holder. They now form a tree with three children
to a node. In run 13 the leaving nodes were no longer in that tree, so all asked the same two day nodes. Those missed a ping, were given up, and
were asked again: three nodes sent 1 GB a second each. That cause is read from the byte counts and the code. We have no trace of it.

**One relay for everyone.** A client kept its first relay, which it drew from the first few nodes that it had used. The root's owner got two
parcels in five. Clients now draw every 5 s, from a quarter of the nodes. Drawing from all 60 would make four times as many batches (reasoned).

**A flush fetched three times its bytes.** It assembles 32 chunks at once, and each read ahead 256 KiB from wherever it was in the old
replicas' log. A fetch now ends where another begins.

**A lost packet cost 200 ms.** The slowest republish in runs 10 to 12 was 240 to 430 ms, and came with retransmissions. With the kernel's least
timeout at 50 ms it was 120 to 250 ms in runs 14 and 15.

**Night nodes of 2 cores are too small for this load.** Every slow second of run 15 falls on a node whose processors were all in use or taken by
its host, usually the owner of the texture folder. The planner gives all nodes equal shares, whatever their size.

## Still open
- Each of the four runs of 769ae50 had up to six stalls of 1 to 1.5 s, with or without a resize. They put a longest call over 1 s in every run, and
  growing over 1.5× in two. No machine missed a second of its own record, or lost much time to its host.
- A fifth run, of 0b72618 on new machines, was made to trace one. Both ends logged every call and every sync of over 250 ms, and each machine sent UDP echoes
  to three others 40 times a second. There was no stall: no echo was 200 ms late, and after the warm-up no program's call took 300 ms. Two guesses remain.
  Commit 20b1d31 came between: a handoff could leave a holder untold, so that a recall waited for its next heartbeat, which is about that long. But that does not
  explain a stall long after the last handoff. Or it was the first machines' network or disks, which we did not watch. The launch scripts were also written
  again for this run, so its journals' size and place may differ: they were 6 GiB, with no disk cache.
- Background work has fixed rates, by the number of cores. A pace that follows a node's queueing delay was not built, since removing work was enough.
- The frames were a two-hundredth of full size, because the stand-in store is one machine. So the write path was lightly loaded.
- When 54 nodes exit, 430,000 connections close within about 3 s, and that shows in the p99 of those seconds.

## Details as of 0.6.0

**Handoff.** The planner declares the next segment. While the old owner serves, the new one loads the shard's runs from
it, and copies a large overlay and a large table of leases ahead. The old owner then holds new changes back until those in flight are visible, stops
for good, and sends its overlay and its holder sets, or what has changed in them, and the end of its log. The new owner commits a start record and serves. No bucket request and no
payload is in the pause. If a client is slow to confirm a revocation, the old owner carries on and tries again.

**Pacing a resize.** Clients connect to a joining node ahead, and their contacts travel with the shard, so a handoff need tell them nothing. The node takes no shards
until that wave has passed and half of them have got through, or for 15 s. Shards move once the last of a wave of nodes is ready, so each moves once.
When a third of the nodes or more leave, each flushes its shards for up to 20 s before it hands them off, which spares the links of those that stay. Each client turns to new cache nodes at a
random moment within 10 s, and keeps to leaving ones until they go, or for 30 to 40 s. A new cache node borrows the blocks of a small read
from the previous one, and takes the whole chunk later. Such copies, and a drain's flushes, have a limited rate, which gives way to [a drain's deadline](drain-deadline.md).

