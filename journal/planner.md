# The planner: who is alive, who plans, and how fast shards move

All figures come from tests under virtual time, with a bucket that takes 50 to 200 ms for each request. They count
steps and waits, not processor time. The options that were passed over were weighed on paper.

## Watching

Owner leases run 3 s and service must resume within 4 s, so a takeover should be stored well before 3 s, even when the
planning node died with its zone.

| option | calls a second, 60 nodes | fault |
| --- | --- | --- |
| Every node polls every node | 14,160 | The cost grows with the square. |
| The planner polls every node | 240 | Its successor starts blind: 1.5 s to notice, then 1.5 s more to learn who else died. |
| A lease on planning, in the bucket | 240, and a steady PUT | The same, and it puts the bucket on the steady path. |
| **The senior node of each zone polls every node** | 720 | Chosen. |

Nobody is elected. A node watches while no senior in its zone polls it. A watcher plans while no node that it hears
has been polled by a senior watcher within 1 s. Asking the polled nodes, and not the senior itself, matters when two
zones cannot hear each other but both reach the third: each watcher would otherwise declare the other's zone down, for
ever. Two planners at once only waste a PUT, and do occur in the first seconds of a cluster. That was wrong of two that hear no node in common:
[the lighter side now yields](bugs/E2-two-sides-duel.md), and [so does a half-cut watcher](bugs/E3-half-cut-planner.md).

Silence is counted in the watcher's own 250 ms ticks, so time spent paused counts against nobody. A watcher that stops
hearing other zones passes no verdict until it has heard them again for seven ticks. After four missed ticks a node is
given nothing, and after seven it is down. Without the first limit, shards of a dying zone could go to its other nodes.
A poll is answered from a prepared report, so a busy shard does not delay it.

**A wrong guess:** that seniority alone picks the right successor. When the planner was paused, the next node of its
zone began to watch and, being senior to the other two watchers, silenced them. But it needed seven more ticks to know
who was dead, and no takeover had been declared after 2.5 s. Now a new watcher counts as junior until it knows.

| fault, for a node or a zone, with or without the planner | takeover stored after | longest wait of a client |
| --- | --- | --- |
| killed, paused or cut off | 1.7 to 1.95 s | 2.8 to 3.0 s |

The client's wait is from whole nodes, with the planner among the victims. If the watchers of all three zones die at
once, others must first start watching, and the nodes are declared down within 4 s.

## Nodes that answer the planner but not each other

An owner that reached the watchers and not its replicas used to count as alive, and its shards stalled for good.

| option | fault |
| --- | --- |
| Each shard reports whether its lease runs | It blames the owner when its replicas have died, and says nothing of where to put the shard. Only reasoned. |
| Place each segment around the broken links | Transactions and cache fills need links that no segment uses. Only reasoned. |
| **Take one end of each broken link out of service** | Chosen. The rest of the planner then treats it as down. |

Each journal reports the peers that leave its heartbeats unanswered. A link counts only between two nodes that are both
alive, and after 1.8 s, by when a node that is silent to all is dead. Nodes that are down already go first, so one that
returns displaces nobody, and a choice once made stays. Then goes the node with the most broken links. Shards that it can
still commit are handed off, which costs no wait for a lease.

Four things failed in the test, which renames files between all shards of 9 nodes:

| first try | longest call | cure |
| --- | --- | --- |
| Probe only the links that logs use, and all once one is late | 40 s, until healed: two owners needed a link for a transaction alone | Every link gets a heartbeat each 0.9 s: 330 calls a second for a node among 300 |
| The planner declares dead whoever it cannot hear itself | 4.8 s: those nodes held live leases, so a takeover waited 3 s | The other watchers relay their reports |
| A takeover hears all replicas at once | 5.2 s: the cut-off owner's own replica had a fresh promise | That replica is asked 100 ms later |
| Each link must be 1.8 s old | 5.4 s: a shard was handed to a node that went out next | Once one node goes, all late links count |

With these, the longest call in 98 runs of seven kinds of cut was 3.6 s. The price is that one bad link idles a whole
node, and a cut between two zones idles one of them.

## Restarts

A drain gives up the volume, and a crash costs a 3 s wait for leases. A restart is a drain that stops early: the node hands
off its shards, leaves every open segment, and exits with its closed segments still in the configuration.

## Time without state

The planner needs patience in several places: for joiners, for a flush, for a takeover that keeps failing. Each such
wait begins with an epoch, so its only clock is a function from an epoch to its age. It stays a pure function, and a
successor that has followed the configuration inherits the timers.

## Moving as little as possible

- Balancing waits for a lull of 1.5 s in joins, or 8 s at most. It then works out each node's final share, and moves
  shards only from above it to below it, the emptiest receiver first.
- A new segment starts empty, so a move may pick all its replicas afresh at no cost. Taking the emptiest node of each
  zone then evens out replicas as a side effect: 6 to 12 and 6 to 60 nodes needed no further handoff. Uneven zones do:
  6 to 7 nodes with 240 shards took 34 moves, and 32 handoffs to the same owner.
- A node takes part in at most 12 handoffs at once for balance, and 128 for a drain or a lost replica. Takeovers are not paced.
- A takeover prefers a node that holds a replica, but not beyond that node's share, which would cost a second move.
  In a large cluster most of a dead node's shards therefore go to nodes that read the log's tail remotely.
- Load is balanced only when a node has 1.5 times the mean and is busy, by one swap every 15 s. A shard that is hot
  by itself is left alone. These thresholds are guesses, checked only against a model.

| 1,024 idle shards | time until balanced | epochs | handoffs |
| --- | --- | --- | --- |
| 6 to 60 nodes, one joining every 100 ms | 11.6 to 12.4 s from the first join | 52 to 54 | 918, the least possible |
| 60 to 6 nodes, drained together | 1.2 to 1.5 s | 4 or 5 | 918 |

There a segment takes 100 ms to start and has no data. Nodes that are drained one by one pass some shards to nodes that
leave later, since the planner cannot know that they will.

## Repair

A closed segment on a draining or dead node is first given 3 s to be flushed away, which is cheaper than a copy. Then
each zone that lacks a copy gets one. A draining replica is dropped only when complete copies cover every zone that
remains, though safety would allow it at two. A replica that is merely down is kept until its zone has another.

## A node without the bucket

One node's broken route or keys used to stop the whole cluster in time: its shards were never flushed, and their records filled
every journal that had a copy. It is now shunned like one end of a broken link, which reuses that handoff and that way back.

| how to find out | why not |
| --- | --- |
| Every node reads the configuration on a timer | The bucket would be on the steady path, with requests that grow with the nodes |
| Judge by the flushes' own failures | A shunned node flushes nothing, so it could never show that it is well again |
| **A failed request makes the node read the configuration, until that works** | chosen |

The hard part is not to blame nodes for an outage of the bucket itself. Nothing can be stored during one, but the first epoch after it is planned
from reports made in it. So the planner must itself have been answered for 10 s. Two first tries failed `node.AnOutageOfTheBucketIsBlamedOnNoNode`:

- Those 10 s were counted from the start of the first read that succeeded, which had spent up to 20 s waiting for the outage to end. Four of six nodes were shunned.
- With one zone spared, the planner had always been answered. The first other node to come back made two zones, and one of the rest was shunned.
  Now nobody is newly shunned for 10 s after any node has regained the bucket.

A third fault was found by review. When a zone died, the nodes without the bucket were rightly taken back, to make two zones. But they were
also given the dead zone's shards, which they could not load, and calls waited for over a minute where they had waited 5 s before this change. Such nodes now hold copies and
own nothing new.

A flush that never ended now takes 44 s on real processes, with one node of seven behind a frozen proxy. Of that, 30 s are the timeouts of one PUT and
one read. Shorter ones would misjudge a slow store, and journals hold minutes of writes.

The same test rig showed a second fault. A planner that waited for a *read*, to prove a request that changed nothing, still counted as able. A failover then
waited for that read's 20 s. Any wait of the writing loop for the bucket now counts.

## Open

- Links between clients and nodes are not watched. A node that only its clients cannot reach keeps its shards.
- A node proves its link to the bucket by a read, so one whose keys can only read stays in service.
- Replicas are picked without regard to which nodes already talk to each other. Fewer partners for each owner would
  batch appends and heartbeats better; that is unmeasured.

## Details as of 0.6.0

**Two sides of a cut.** Each side that has two zones and the bucket can plan. A planner declares a segment only if the nodes that it hears could seal
the shard's log. The side that could seal fewer shards stops planning once the other has marked it down, for as long as the other's nodes keep up their pulses.
