# Preparing a shrink

## The problem

A shrink did all its extra work just as the load came back. On one quiet machine, 60 to 6 nodes gave 1.9 to 2.0 times the steady p99. In the first 10 s the nodes that stayed took every shard and all the clients,
and also up to four times each leaver's memory in chunks, most of them frames that nobody would read again. A moment before, they had been nearly idle. The leavers then left together, with the only warm copies of everything else.

## The design

A drain by command of a third of the nodes or more now has three stages, which the configuration records.

| Stage | What happens | It ends |
| --- | --- | --- |
| Preparing | Each node that stays copies the indexes and hot blocks of the shards that it owned before. Leavers push the chunks that readers have come back to, and begin to flush all that is 10 s old. | when all report that they are done, or after 45 s |
| Moving | Every 2 s, each node that stays takes up to eight shards. One whose commits are late sits out for up to 8 s. | when no leaver has a shard |
| Lending | Leavers answer reads and lend chunks and blocks. In each second a fifth of them may go, so their connections close gradually. | for a leaver, once its use has fallen to a fifth; or after 20 s, if the drain began 50 s ago |

The stages give no authority. Each only delays a step that an ordinary drain takes at once, so the planner may end them at any moment, and a wrong stage costs only time.
It does so if the cluster is idle, if a node is lost, after four minutes, or if a leaver's shard has a replica on a node that is ill, restarts or has been told to quit.

## Options

| Question | Chosen | Passed over, by reasoning |
| --- | --- | --- |
| Who knows the stage? | The configuration. A new planner carries on, and a skip is final. | Working it out from reports would flap with the load. |
| Are leavers active while they prepare? | No, they are draining from the start. Clients of 0.5.0 already keep to such nodes for 30 to 40 s. | A new state would have had to be taught to every rule about zones, stops and replicas. |
| Who remembers a shard's day owner? | That node, which reports it. | A former owner in each shard's entry would be a stored format for a hint. Placing by a hash would move more shards when nodes join. |
| Which chunks are pushed? | Those that were read again, into the protected part of the disk. | Pushing all of memory fills the receivers with frames. |

A day node that has restarted during the night has forgotten its shards. They are then dealt evenly, and each is [warmed in its handoff](warm-handoffs.md), within its wave.

The autoscaler's `--drain-ahead` is off, because a schedule promises its nodes until the end of the period. It begins no shrink that the load does not allow.

## A wrong guess

We first let only the affected node hurry when it failed or got a signal. But its volume holds replicas of the other leavers' shards, which get new ones only by their handoffs. A node with 30 s of notice would have waited for the last wave.
