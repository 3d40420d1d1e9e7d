# Failover without the bucket

## The problem
A takeover needs an epoch, which is a conditional PUT. So a node that failed during an outage of the bucket stalled its shards until the outage ended, though three zones ran and the journals had room.
A tester, a model, stopped the store for 35 s and killed one of six nodes after 5 s of that. The longest calls took 27.6, 30.5 and 31.0 s.

## The options

| design | verdict |
| --- | --- |
| The nodes agree on epochs among themselves, and store them later. | Not built. Routing and salvage would need no change. But a late PUT, a joiner or `shoal node lost` can fork the configuration, and one wrong rule for forks gives every shard two owners. |
| Each segment has a dormant successor, which may wake at any time. | Checked in a first model, and not built. It cannot live beside [an owner that vouches alone](living-owner.md), and it adds a seal to every handoff. |
| **The same, but it may wake only with the owner's consent.** | Chosen. Nothing changes while the bucket works. |
| It may also wake without consent, if witnesses in other zones agree. | Not built. It would close the gap that is described last. |

The first model held in all 75.7 million states, but it had no replica that vouches alone. Here is what it missed. An owner is cut off from its two replicas, which have also lost the bucket.
They wake the successor and acknowledge a write. The owner's side has the bucket, takes the two for dead, and goes on from the owner's own replica. The write is lost.
To be safe, that side would always have to hear from one of the two, so an owner that outlives both would stall again.

## The design
**The successor's epoch is the one that records that its predecessor has started.** The first plan had epochs come in pairs, which would have changed every place that counts them. This way it is an ordinary epoch that the shard does not otherwise use. [A handoff cannot wait for that](bugs/V3-moved-shards-without-failover.md).

**Its replicas are the two that are not the owner's.** Either one can then vouch for it alone.

**Consent is a field of the owner's marks.** It is withheld, changing or given, and a mark that says changing is committed between the other two.
The successor starts only if its seals show given. A later takeover passes it over only if its seals show withheld. Both sets of seals have every committed mark, so the two cannot both happen.
A handoff and a clean stop first commit a mark that withdraws the consent.

**The configuration lists the successor only once it has woken.** Until then the planner's counts, drains and repairs do not see it, and afterwards it is an ordinary segment.

**Metadata is copied when the outage begins.** The first plan kept all of a shard's runs on its successor's disk, about 1 TB for five billion files. Now the successor fetches what the owner has in memory, and its newest runs. Anything else was cold, and waits for the bucket as other cold reads do.

**Routing needs no new table.** A successor tells every node that it has started, and they add that to their answers for the present table. Naming it in the table as a second address was passed over:
with a silent owner, each client would have waited out a dial of 3 s for each shard.

## The checks
`journal.NoOrderOfStepsPassesOverAWokenSuccessor` is a second model, which calls the product's own decisions. It has 45,602 states with five marks, and also held once in all 2,397,024 with ten.
It leaves out records and leases, since those follow the rules of any takeover. Each rule below has a schedule that fails without it, and the model fails without any of the first four.

| rule | without it |
| --- | --- |
| The successor starts only if its seals show the consent. | It wakes on an old mark, after the owner has withdrawn and gone on alone. |
| A takeover seals the successor unless the consent is withheld. | The old owner's replica vouches for a log that has gone on elsewhere. |
| A mark is committed between withheld and given. | Only the owner's own replica hears it withdraw, and then vouches alone. |
| A handoff or a stop withdraws the consent. | An idle owner stops in good order after its successor has taken a write. |
| A later owner's report lists the successor if it needs it. | The replicas delete records that the log still runs through. |
| A salvage reads the successor. | It gives up records that a disk still has. |
| `shoal flush` believes only an owner that has a lease. | The old owner has nothing to flush, and says so. |

One seed in four now fails nodes in an outage, and has more faults strike while the bucket comes back. The disasters from seed 9,000,000 on destroy disks while successors serve. Those found [J26](bugs/J26-a-salvage-trusts-reused-positions.md).

## What it gave
The tester's case ran again on four cores, with six nodes, 1,024 shards and a store that answers in 50 to 200 ms.

| fault, 5 s into the outage | longest call before | now |
| --- | --- | --- |
| A process is killed, and started again 2 s later. | 27.6 to 31.0 s | 2.9 s, twice |
| A zone vanishes. | 30.6 s | 3.0 and 2.9 s |

## An outage that follows throttling
Pulses rest for 14 s after throttling, so an outage could pass unseen for 18 s. Seed 11334 found that.

- **Going by overdue requests for data** covered busy nodes. For idle ones the simulator was made to wait 14 s longer, which a reviewer, a model, undid.
- **Reading the pulse every 2 s throughout a rest** was not built. Under one limit for all requests it would bring [B12](bugs/B12-signs-of-life-starve-flushes.md) back.
- **Consenting throughout a rest** was not built either. One SlowDown would have every working set of that node copied.
- **Reading until a read fails, and consenting from then on,** was kept. A store that limits only PUTs causes no consent. One that refuses the read gets no other in that rest.

`TestIdleNodesNoticeAnOutageThatFollowsThrottling` fails without the reads.

## What it leaves out
- **A failure before the owner has noticed the outage,** which takes up to 3.5 s. That includes one event which takes a zone and the bucket together. Consent that is always given would cover it, if witnesses could tell a living owner that its successor never woke.
  Those would have to be asked by every takeover and handoff, and be replaced when they restart.
- **The same for up to 18 s after throttling, on an idle node, if the store then refuses only PUTs.** Its probes still pass.
- **A second failure in the same outage.** A successor has two replicas and no successor of its own. A node that restarts cannot join without the bucket.
- **An owner that has consented cannot vouch alone,** until 3 s after the bucket is back.
- **Mounts of 0.3.0** do not hear of woken successors, and wait as before. [They keep their locks](bugs/V11-a-woken-successor-breaks-old-locks.md).

## Details as of 0.6.0

**Failover without the bucket.** Each segment that serves, or is being handed its shard, has a **dormant successor**, which is a takeover on its two other replicas whose epoch was given out ahead. It may wake only with the owner's **consent**, which is a mark in the log.
An owner gives that while the bucket fails it, and the successor then copies the metadata that the owner has cached. If both replicas stop hearing the owner, or cannot call it, the successor takes over as usual, and tells every node, since no routing table names it.
A later takeover that finds the consent seals the successor too, and a handoff or a stop first withdraws it (`server/journal/successor.go`).
