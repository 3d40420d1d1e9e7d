# One busy shard, and its handoff

## The problem
In 0.3.0 one shard stopped at 37,000 operations a second with its cores idle. 4,000 clients took 13.8 s to list 4,000 names. `shoal bench metadata` was a third slower than in 0.1.0, and a full table of leases paused a handoff for 150 ms.

## Reads
A read now tries once under a shared lock, and falls back to the exclusive one if it fails or must wait. Reading a snapshot with no lock was passed over, since a grant must be ordered against revocations.
These are operations a second on a quiet EPYC, with one shard, `GOMAXPROCS=8`, eight clients and three runs.

| | `bench lookups` | `bench metadata` | its p99 |
| --- | --- | --- | --- |
| exclusive lock | 75,000 to 79,000 | 37,000 to 41,000 | 19 to 21 ms |
| shared lock | 385,000 to 400,000 | 40,000 to 44,000 | 66 to 72 ms |
| d660234 | | 53,000 to 59,000 | 18 to 21 ms |

So the gain has a price: on a saturated shard with 10% changes, the tail is over three times as long. Changes probably wait for a batch of readers at each turn. Letting one holder of the lock stage all waiting changes would be next.

A node keeps its last 128 pages of listings, under the folder's versions. 4,000 clients then listed 4,000 names in 2.03 s, on six nodes of the EPYC. Sharing encoded pages, and sending changes of listings, were not built.

## Creates
Each create in a folder builds on the last. Once one had to wait for that, each got a goroutine, and they took the lock in a chain. Now whoever learns of a commit publishes all that are ready, and clients' slots have their own lock.
On five busy cores that went from 5,400 to 12,200 a second, in one run each. The EPYC gives 10,300 to 10,800, against a goal of 30,000.
The limit is the work under the lock, about 65 µs on the Xeon: a third plans the change, a third stages it, and no single step stands out. A burst's transactions are not batched.

## The lost third
- A look-up that took no lease left out an inode whose change might have been answered early, so a second request followed. Waiting instead cut requests for each call from 1.23 to 1.07, and gained about 4%.
- Readers of a popular file waited for each of its commits. After a read has waited, that file's changes are not early for 30 ms. That gained 10 and 19% in two runs.
- We first blamed a stat before each truncation by name. Removing it only took 1.28 to 1.23.

With 1,024 shards on three nodes, the EPYC now gives 232,000 to 246,000 a second, and d660234 gives 296,000 to 308,000. The rest is spread over allocations and the longer path of a change. `GOGC=400` on the nodes gained nothing.

## Combining, and fewer early answers
Nodes and clients shared five busy cores here. Each pair ran in turn, twice, and the gains are no finer than the noise of about 10%.

| change | creates on one shard | `bench metadata` |
| --- | --- | --- |
| The holder of the lock stages all who wait. | 8 to 11% | On one shard, the p99 fell from 39 to 25 ms, in one run. |
| An inode is decoded once, a change reads each key once, and a replica's reports to a client share a write. | 7 to 8% | 1 to 26% |
| There are no early answers while commits take five times their quickest. | -5 to 12% | 10 to 12% |
| Lease keys without padding, which hash faster; not kept | none | none |
| A build guided by a profile; not kept, since it takes four CPU-minutes | 7 to 13% | -4 to 9% |

With no early answers at all, both gained about 20%. Their three messages save half a round trip, which is at most a tenth of a commit when they are left out.

These are operations a second on the quiet EPYC, in three alternating runs. They include other work on the path of a call.

| | d660234 | now |
| --- | --- | --- |
| `bench metadata`, three nodes of 8 cores | 285,000 to 316,000 | 255,000 to 270,000 |
| the same, with everything on 6 cores | 135,000 to 151,000 | 112,000 to 131,000 |
| the same on one shard, and its p99 | 52,000 to 65,000; 16 to 20 ms | 70,000 to 77,000; 10 to 13 ms |
| creates on one shard, and their p99 | | 15,900 to 16,500; 74 to 105 ms |

So two goals are still missed. Metadata has 0.84 of its old speed, and a flat profile. A create takes 60 µs of its shard's time, of which a profile showed about 40 under the lock before these changes.
30,000 a second would need several creates in one record, which would then write the folder's row once. 4,000 clients listed 4,000 names in 1.46 s, in one run.

## The pause
Holder sets are copied while the old owner serves, 1,024 keys under each hold of the lock, and the pause carries those that have changed. `BenchmarkPause` times export and import of a full table with 1,000 changed keys, without a network.

| holders | in the pause | copied ahead |
| --- | --- | --- |
| 4,000 | 188 ms | 2.7 ms |
| 20,000 | 192 ms | 12 ms |

New trees still have 1,024 shards. Four times as many would multiply idle work and handoffs, for an evenness that matters only near 300 nodes.

## One trace of a shrink
One run went 6 -> 24 -> 6, with links of 25 MB/s, 2 ms between zones, and 8 tasks a second, on five cores of an overloaded machine. It did not keep up, and calls took up to 93 s, so its ratios mean nothing.
The slowest traced calls of the shrink were reads at an owner that waited 52 s for another node. Those of the growth were cache reads that waited for a fetch. The cause was not established.
An owner fetches unflushed records on the background connection, behind flushes and pushes of the cache, which is the first thing to rule out.
