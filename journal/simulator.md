# The simulator

## The problem
The [model](options-passed-over.md) that gave the safety rules covers one shard's log and one caching client. It leaves out transactions, flushing,
collection, repair, the planner, clock drift and progress, and it is not the code. `internal/testkit/simulation` runs the
production nodes and clients in one `testing/synctest` bubble, under the workload and checker of `internal/lab/check`.

    go test ./internal/testkit/simulation                                  # a sample of everything
    go test ./internal/testkit/simulation -run Seeds -seeds 500-599        # some seeds
    go test ./internal/testkit/simulation -run Seeds -omit "NAME OF RULE"  # how many seeds notice a missing rule
    go test ./internal/testkit/simulation -run CrashAt -every-step         # about 1,800 crashes
    internal/testkit/simulation/sweep.sh 1 10000                           # about 0.7 s of CPU a seed

## Decisions
- **Real goroutines, not a deterministic scheduler.** One would mean rewriting the product as state machines; that was
  only reasoned, not tried. So a seed fixes the shape and the faults' draws, but not the order of goroutines. A run
  writes its trace as it goes, which also outlives a panic or a hang. In practice seed 3101 failed at the same call
  twice running.
- **Storms.** A mild storm is one fault, with or without scaling, and no call may stall for 10 s. A wild one mixes up to
  ten faults, and excuses stalls until 10 s after its end. After either, the cluster must be healthy within 2 minutes.
  At the end a flush must finish, and a new client reads every byte after a power cut or a restore from the bucket.
- **Faults fall on steps.** A crash, pause or cut waits for one of its victim's next sends, disk writes or bucket
  requests. At a random time it would nearly always find the node idle.
- **An operator** restarts nodes, drains and undrains them, declares replaced volumes lost, and destroys a disk as soon
  as the configuration no longer names it. A drain that ends too early thus loses data, and is noticed.
- **All disk losses are in one zone** until a flush has finished. A segment has one replica in each zone, so that keeps
  within the fault model without tracking records.
- **A second planner** is the real planner, given old reports and a living node as dead. Partitions alone seldom give two.
- **Tiny sizes** make a run of half a minute flush, merge, compact and sweep. For the last two, collection is paced by
  the shorter of 30 s and `FlushAfter`.

## Small limits
Coverage of 40 seeds showed that no batch, window or table was ever full. A listing never had a second page, a handoff was never copied ahead, a
lease's holders never became a bitmap, a chunk was never spread, and no truncation took two records. A shard of the target's size then failed outside the
simulator, on just such a path.

- **Limits are declared, as rules are** (`internal/base/limit`). Options for each would have had to pass through `simcluster`, `node` and every part, about 40 times.
  The price is that limits belong to the process, so a seed that shrinks them runs alone. Two seeds in five do, each with a third, two thirds or all of them.
- **The comparison is the proof.** Code asks `Reached(n)`, which notes a yes, and `SeedsReachEveryLimit` fails for a limit that no seed reaches. A report of coverage would
  have shown the same once, and then gone out of date.
- **Small limits were not enough.** The load had no folder of more than four names and no file of more than two chunks. Those seeds now add both.
- One seed in seven has 16 to 64 shards and up to 18 nodes, and one in 61 idles until answers are forgotten. Each ends with `fsck`, which sees wrong counts that no client does.
- **A wrong guess:** that a stall under a tiny limit is the limit's fault. Seed 10351 waited 15 s for cold reads, and the least slack for held blocks was raised. Two more seeds
  then never finished a flush. Blocks were held for a time, and not until their reader was done, which fails at any size. That was fixed, and the least value put back.
- **The same wrong guess again.** With one fetch at a time, some cold readers of seed 31500 waited 10.5 s, and the least value was raised to two. But 32 readers of a 200 ms bucket need only
  6.4 s a turn. A full node refused them, and one that was backing off lost each free place to a newcomer: in a scripted test, for 83 s. They now queue, and the least value is one again.
  The longest read of that test takes 5.0 s with three nodes. With one it takes 9.4 s, since a reader leaves the queue after 3 s to look for another node.
  Other nodes' fetches are still refused, or two full nodes could wait for each other.
- Not reached, and left to their packages' tests: a pack whose chunks grow while it waits for memory, the budgets of connections, and the cache disk.

## Bugs found
| seeds | what happened | cause | cure |
| --- | --- | --- | --- |
| 13, 19 and four more of the first 30 | a node never finished closing | the server waited for a handler, which waited for its change to commit or its owner to end, which came after the server | owners end when the server closes |
| 28 | of two crossing renames both succeeded, and one moved nothing | one name was read on another shard, the other later on its own, and they seemed to be one file. Refusals could rest on such a pair too | an answer without effect is confirmed by a transaction |
| 3075, 3100, 3101, 4063 | a shard stood still for 30 s | a handoff waited for an owner that had lost both fellow replicas to commit | the owner ends if its lease lapses while it yields |
| 20492, 20684, with stretched faults | an open took 16 to 28 s on a healthy cluster | a listing loaded cold inodes one by one, and lost the first before it had the last | they are loaded together: 200 files take 3 s, not 43 s |
| 4166, 6594 | a read took over 10 s after the bucket was well again | a GET stalled, and got only one hedge | hedges repeat at doubling intervals |
| 4742, once in 20 runs | writes waited 13 s after the bucket was well again | the PUT that would make room in the journal stalled, and was waited out: 10 s and 1 s a MiB | PUTs are hedged too, after 2 s and 0.1 s a MiB, and later where they have been slow. A shorter timeout would never let a pack through a thin link |
| 208027 | reads stalled for up to 16 s, though the shards were served | a sick planner took two nodes down as two others began to drain. All were then joining or leaving, and readers asked only active nodes | a reader that has exhausted its nodes asks any other |
| 204563 | an open took 10.3 s after a client's link to a node broke one way | two late replies and the node's own ping each started the 3 s of silence again, so the detour began after 9 s | only a pong ends a caller's silence |
| 408057, 403017, and the start of 208027 | calls stalled for 12 to 16 s | a planner that lost large packets heard only the joiners, whose reports are short, and took the sound nodes for dead | polls are large while any node is missing, so it hears nobody |
| 401966 | a read took 10.03 s | a handoff from a relieved node was waited for for 4.8 s, not 2 s, since the verdict that it was failing came and went | the node's own failed echoes count too |
| 741268 | large writes waited 6 s for room with no fault, and then met a crash | probably a compaction over cold metadata, which kept the flush from its turn. The trace does not show it, but a script gave 6.7 s | a full journal ends a compaction |

Each has a regression test. The faults that a seed draws have changed since the first two were found.

One failure was the tests' own. Seeds 6072 and 6439 ended before any writer had changed anything, so the load now
lasts at least 10 s. Another was at first taken for one: a node that crashes just as its drain ends joins anew when it is
started, and the drain reported that it was undone. A drain that finds a new boot of its node now asks again.
In seed 405010 a killed client's call was timed until its process had closed, 6 s later. It is now timed until the kill.

## What it does not see
- The seeds are weak against rules that need a long, exact schedule. With one rule left out, 30 seeds failed 30 times
  without revocations, 20 without intents' holds, 12 without exactly-once, 7 without waiting out a lease, and once
  without commit before acknowledgment. After faults were aimed at owners, 70 seeds failed 5 times for that last rule and
  once for restarted replicas that vouch, but never for the owner's check of its lease, nor for six of the rules on seals,
  restarts and copying (a run cut off at its limit of 70 s would also have counted as none). Scripted schedules check those.
- Leaving out the rule that a sweep spares later epochs can lose nothing by itself: an owner deletes only after a
  checkpoint, which a replaced one cannot commit. Its check plants an object in the bucket.
- A paused node's timers go on firing. Only a freeze of all machines at once stops them.
- There is no mount, no file lock and no cache disk in a run.
- A refusal that comes from a participant, such as a directory that is not empty, counts if the name still leads to
  that inode afterwards. A name that goes away and comes back within that one round trip would pass. That is only reasoned.

## How far it has run
With all five cures in, 8,430 of the seeds 1 to 10,000 were run, and all passed.

## Details as of 0.6.0

The seeds of `simulation.Seeds` add the following to their storms of faults.

| Share of seeds | What they add |
| --- | --- |
| a half | The bucket answers SlowDown at any rate, a process is killed, or a second node crashes during a takeover. |
| a third | Artists rearrange a project that soon reaches its quota, with the audit log on. |
| a quarter | A fault strikes a group: joiners behind a firewall, nodes that are cut off together, or a zone's disks or packets. |
| a quarter | Spot nodes join, and all vanish at the end. |
| a quarter | Nodes fail while the bucket is down. |
| a quarter | The bucket goes down in a resize, or ahead of a one-way cut, or only for each zone's watcher. |
| a quarter | Two zones' disks are at last damaged or put back. A file may then be refused, but is never missing or wrong. |
| an eighth | The journals fill with records far larger than their requests. |
| a sixteenth | The bucket or many disks fail their reads while nodes flush. |

A seed has no mounts, up to 18 nodes and up to 64 shards. Two seeds in five make batches, packs, pages and tables tiny, and `simulation.SeedsReachEveryLimit` fails if
one of those limits is never reached. Each seed ends with `fsck`. The ordinary tests run a sample.

Half of the seeds take, compare and delete snapshots through their faults, as `shoal check snapshots` does on real processes. Each snapshot must show one scripted folder exactly as it was at some moment of its command,
must have no half of a rename anywhere, and must read the same at the end. A third of those seeds also make backups, and most of them restore the last.

A seed that runs for 20 minutes of virtual time beyond its idle spell, or whose cluster takes two to close, ends the process with every goroutine's stack.

### Disasters

A seed destroys disks in two or three zones under load, salvages through a bucket that damages a fifth of its replies, and does both again.
It has up to 9 nodes and 6 shards. From seed 1,000,000 on, its operator also stops, drains and restores backups while machines come back unasked. From seed 4,000,000 on, snapshots are taken instead, and each must afterwards read the same, unless it had not been flushed and is listed as incomplete or gone. From seed 9,000,000 on, the disks go while dormant successors serve.
The time that a salvage gives must always be true. It must also be within 5 s of the oldest lost change, or of
the beginning of a cut that had just ended, unless the disaster came within 2 s of a start, or took the watermarks. Seeds with publishers check only that it is true, since their changes hide each other.

### Clones, removals and repairs

A seed clones a tree three times while files and folders keep moving in it, and removes each clone while a folder is moved out. Nodes are killed, paused, cut off, added and drained meanwhile.
Each clone must have every file, the folder must stay whole, and a repair must find nothing to do. Every third seed also calls a removal off, loses all journals and salvages.

### Imports and exports

A seed changes two small trees at random, and makes seven runs between them. It draws lists, exclusions, shares, kills, errors of the source and moves in it.
After each run a model that shares no code with the product judges the first three rules. It judges the third also as each file gets its name. The seeds run as root and have no ACLs. CI runs ten.
