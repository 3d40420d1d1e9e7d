# Slowing down only while that helps

## The problem
A store that is splitting a partition, or whose limit a neighbour uses up, answers SlowDown to a share of all requests at any rate. A tester, a model, put a front before the store that refused one request in ten.
Cold reads then took 25 s to over a minute, and writes up to 29 s, while `status` said nothing. With as many replies of 500 the longest read took 1.6 s, so the pacer was the cause.

It took 2 requests a second off the pace for each refusal, and added 0.1 for each answer. That balances at one refusal in 21. Any larger share that does not fall with the pace drives it to its floor.

## Options
| design | verdict |
| --- | --- |
| No pacer, and only each request's own pauses | Not built. Under a real limit the configuration's PUT would be refused as often as the flushes, and a takeover waits for that PUT. |
| A floor that follows the number of waiting readers | Not built. It never slows down under a real limit either. |
| Double the pace now and then, and keep it if more is served | Not built. Under a limit that several nodes share, each node's trial succeeds at the others' cost, so all of them stop pacing. |
| **Notice that slowing down has been futile** | Chosen. Under a real limit, refusals end once the pace is below what the store has just served. If they go on at half of that, their share is ambient. |

Once a share is ambient, the pacer ignores it, and a third of the rest, for 30 s. Requests are then repeated after 50 ms. With the usual doubling pauses, one request in 8,000 would wait for about 15 s at a share of a half.

## What each step gave
Three nodes ran on four cores of a busy machine, with 300 cold readers or 20 MiB/s of frames. Each figure is the longest call of one run.

| | reads, 10% | 30% | 50% | writes, 10% |
| --- | --- | --- | --- | --- |
| release 0.3.0, by the tester | 25 to over 62 s | | | 14 to 29 s |
| ambient shares, and readers tolerate a third at all times | 2.7 s | 3.0 s | 8.9 s | 14.6 s |
| a gap of 3 s between refusals no longer ends a spell, and readers judge sooner | | | 6.7 s | 9.8 s |
| flushes tolerate a fifth once a journal is 40% full | | | | 0.1 s |

## Wrong guesses
We expected the first step to cure the writers, since eight writers in a closed loop got 85% of the possible PUTs in a unit test. But a real node sends only 13 PUTs a second.
At that rate chance leaves gaps of 3 s, in which the pace leaps. It then hovered between a half and all of what was needed, and never fell far enough to count as futile.
A test with a fixed rate of arrivals shows that: its longest PUT takes 9.3 s without the last step.

A few seeds still stalled changes for 10 to 19 s at a share of 30% or 50%. [Changes that wait for a checkpoint](full-overlays.md) has the causes.

The tester suspected that small flushes gave way to others while they held the journal. That rule was left as it is.

## What it costs
One node's PUTs at a real limit are paced as before: 2,997 of a possible 3,000, with 5% refused. With filling journals up to a fifth are refused.
Readers at a real limit get all of it, and have 36% refused where they had 5%. Their order is therefore less fair: the longest of 50 readers' waits was 6.9 s, where a queue would give about 1 s.

A limit so low that the nodes' floors add up to more than it also looks ambient.

## Whose flush may hurry

A full journal lifts the pace of a node's PUTs to ten a second. At first any flush asked for that, so three nodes sent thirty small PUTs a second to a store that took five, and the one pack
that writers waited for won one try in six. `TestWritersDoNotWaitBehindACrowdOfSmallFlushes` allows its frame 45 s:

| | runs | median, s | over 45 s | longest, s |
| --- | --- | --- | --- | --- |
| A full journal hurries nothing | 160 | 13 | 7 | 59 |
| Any flush hurries | 160 | 21 | 17 | 60 |
| Only a flush that frees 1 MiB or more does, which is kept | 80 | 7 | 0 | 28 |
| Small flushes also rest for a second each meanwhile, which is not kept | 80 | 5 | 0 | 38 |

## Details as of 0.6.0

A node slows its requests down only while that helps. If it has halved its pace and is still refused, it takes that share of refusals, up to 60%, as not its own doing, and repeats such requests promptly for the next 30 s.
Programs' reads are never slowed for less than a third of refusals, nor flushes for less than a fifth once a journal is 40% full or a shard's changes wait for its checkpoint. `shoal status` gives the share, and says whether requests are being held back.

While the store throttles, deletes and flushes of under 1 MiB give way to the others, unless a command waits for them, or a drain has for 40 s. If it throttles the configuration too, as a limit on
the whole bucket does, old segments are dropped or copied, and shards evened out, only once in 4 s. Takeovers and a drain's handoffs do not wait.
