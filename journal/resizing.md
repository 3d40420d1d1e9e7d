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

## Still open
- At half of the peak (run 9) the pace is too fast. It is a fixed rate for each core, and takes no notice of how busy the node is. A day
  node was declared down 21 s after the others joined, and the takeover added to the work. We have no profile of that
  moment. The next thing to try is a pace that follows the node's own queueing delay, without the limit of 20 s.
- The pause's p99 is 70 to 170 ms against a goal of 50. The median is 18 ms. We did not trace the tail.
- The steady p99 was 404 ms in run 5, and 554 to 788 ms in runs 6 to 8, at a lighter load. That flatters their ratios: against run 5's
  steady phase, growing would be 2.5× to 2.9×. Run 5 made no GET when steady, and the others 10 to 15 a second, by their sizes for small
  files. We have not found the change that did this.
- While growing, the extra wait is in reading tiles: a p99 of 660 to 770 ms, against 320 to 520.
- The frames were a two-hundredth of full size, so the write path was lightly loaded.
