# Preparing a shrink

## The problem

A shrink did all its extra work just as the load came back. On one quiet machine, 60 to 6 nodes gave 1.9 to 2.0 times the steady p99. In the first 10 s the nodes that stayed took every shard and all the clients,
and also up to four times each leaver's memory in chunks, most of them frames that nobody would read again. A moment before, they had been nearly idle. The leavers then left together, with the only warm copies of everything else.

## The design

A drain by command of a third of the nodes or more now has three stages, which the configuration records. This is the design of 0.6.0. The waves of its second stage [gained nothing under 4,000 clients](resizing-under-4000-clients.md#waves-and-stages), and each node now takes 32 shards at a time.

| Stage | What happens | It ends |
| --- | --- | --- |
| Preparing | Each node that stays copies the indexes and hot blocks of the shards that it owned before. Leavers push the chunks that readers have come back to, and begin to flush all that is 10 s old. | when all report that they are done, or after 45 s |
| Moving | Every 2 s, each node that stays takes up to eight shards for each 100 of its share. One whose commits are late sits out for up to 8 s. | when no leaver has a shard |
| Lending | Leavers answer reads and lend chunks and blocks. In each second a fifth of them may go, so their connections close gradually. | when the last has gone. At first each also waited for its caches to fall idle, which [gained nothing](what-a-resize-costs.md#what-we-chose) |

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

## Growing in waves

In a full-size run of 57720707, light tasks were slowest in the 6 s in which 918 shards moved, in about 47 epochs, while the new nodes also loaded the hot lists. So a busy cluster that has at least doubled now moves its shards in a wave each 2 s,
and a node's loading stands still while shards move, for up to 45 s. If the commits of all the giving nodes are late, they get relief at once. Growing from 6 to 60 nodes took 31 s, against 12. [On thin links](what-a-resize-costs.md#on-thin-links) the two together lower the ratio from about 1.7 to 1.3.

## What it gave

The ratios are to the same run's steady p99. The worst 30 s are in brackets. Every gate held.

| Run | Steady p99, s | Growing | Shrinking | The shrink took, s | Longest call, s |
| --- | --- | --- | --- | --- | --- |
| [Thin links](pacing-flushes.md#what-it-gave), before the growth had waves | 1.42 | 0.80 | 0.93 | about 115 | 0.62 |
| Thin links | 1.76 | 1.35 (1.76) | 0.99 (1.23) | 64 | 0.89 |
| Thin links | 1.86 | 1.02 (1.26) | 1.19 (1.50) | | 0.76 |
| 6 to 60 to 6, flat | 14.45 | 1.02 (1.02) | 0.53 (0.61) | 100 | 0.29 |
| The same on 0.5.0, with a far busier host | 15.98 | 0.65 | 0.51 | 11 | 0.38 |

The last two had 32 cores, disks in memory, eight mounts and four tasks a second with full-size frames. **None of this shows the goal of 1.2.** The windows have 110 to 720 tasks, and the thin runs shared their cores with other work.
In the flat run, starting a program took over 10 s at about 19, 43 and 67 s, with no slow call. That set the steady p99, so its ratios flatter. [Busy processors](what-a-resize-costs.md#at-real-size-on-one-machine) do the same. The shrink's median was 3.06 s against 2.98, and its slowest tasks came as the leavers went.

The simulator struck 272 shrinks with faults: 92 in their first stage, 52 in the second, 126 in the third, and two in seeds that failed. No seed gave a wrong answer.
In those two, 710591 and 712250, the last audit outlasted its two minutes.

## The two seeds

In 710591 only spot nodes left, and they waited 50 s for their caches to fall idle while the load went on writing. That seed lets a node fetch two chunks at once, so its audit reads about 20 files a second, and the extra files were too many.
Both seeds passed, once each, when that wait was deleted. The seeds and the limit are unchanged. The audit still grows with the load, so a seed with a longer run may meet the limit again.

We thought of letting a small read pass a full node's queue of fetches. At the real limit of 4,096 it would only wait in the bucket's queue instead, so it would have served the seed alone.

A repeat of 710591 also had three changes stall for 10 to 14 s, long after the last fault. Looking for the cause found two faults.

- **Changes raced for the room that a checkpoint made.** With that seed's tiny overlays only a few fit, and in a trace one record woke 25 times before it got in. They now wait in line, and a record that loses its room keeps its place. Nobody holds the line while loading metadata, which would make a convoy after an outage.
- **A full overlay waited for the turn of a drain's flush.** We found that by reading, and it needs no tiny limit: a busy shard can fill 32 MiB while a node's other shards take their turns. `TestChangesDoNotWaitForTheTurnOfADrainsFlush` fails without the fix.

After these changes 83 new seeds with a storm in a shrink passed. With the two above, faults struck 31 in the first stage, 7 in the second and 29 in the third, and 18 had no stages left to strike.
`hard-cases`, `stale-owner` and `full-journal` passed once each. The case of [V9](bugs/V9-growth-under-a-crowd.md) still failed, on five cores of which the clients' three were full.
