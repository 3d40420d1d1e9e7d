# V202: SIGTERM to all night nodes held calls for 10 s

Found on 95 virtual machines by a tester, a model. One cause is below. [The run at that size](../resizing-under-4000-clients.md) then showed two more, which are [V223](V223-cold-reads-make-every-node-go-through-the-tree.md) and [V208](V208-nine-nodes-carry-all-heartbeats.md).

## How it showed

54 nodes got SIGTERM at once under 4,056 clients. The longest call took 10.2 and 10.4 s in two runs. The slowest were look-ups that awaited a leaver, which had no account of them, and they ended as the last shards arrived.

## Cause

The same signs showed with 24 leavers and 150 clients on five cores, once three leavers were stopped for 180 ms of every 200.

Each signalled node asks to leave by itself, so a wave takes several epochs, and the slowest nodes come last. The planner moved the first leavers' shards at once, to all that were still active.
So the slowest leavers were given hundreds of shards, and then had to pass them on. Handoffs go round the [turnstile](../crowds.md), where clients' calls waited meanwhile: one round of it took 3.8 s. A call that waits there has no account yet.

## Fix

When two or more nodes quit together, their shards and replicas stay where they are until no other has joined them for a second, or for 3 s at most. A node that says that it quits is given no shard, even before it has asked to leave.

Here 24 nodes of 27 were signalled 40 ms apart, with 1,024 shards. Other work shared the cores, so the times are rough.

| | shards given to leavers | longest call |
| --- | --- | --- |
| before | 956 | 3.1 s |
| after | 0 | 1.1 s |
| before, with three starved leavers | 709 and 616 | 5.2 and 6.8 s |
| after, with three starved leavers | 0 | 6.8, 2.8 and 4.4 s |
| the three starved, and no signal | | 4.9 s |

So a node that is starved stalls its clients with or without a shrink, and this fix does not help that.

## What else was tried

- 15 leavers and 500 clients, all signalled in the same millisecond, showed nothing. With 800 clients the load itself filled its cores.
- One look for each round of the turnstile, in place of up to four, gave 2.8 and 2.4 s with the starved leavers. It was not kept, since the repeats keep a crowd from getting sound nodes declared down, and no crowd was run.
- The table's refreshes and the change of contacts were suspected. A client's processor time rose by three quarters in the shrink, and neither stood out in its profile.

## Cost

Such a drain begins 1 to 3 s later. The leavers were all gone as soon as before.

## Tests

`planner.TestTheLastOfAWaveOfLeaversIsGivenNoShards`, `TestANodeThatQuitsButHasYetToLeaveGetsNoShardsAndHoldsNobodyUpForLong` and `TestALoneLeaverWaitsForNoOther`.
