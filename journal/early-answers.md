# A change in one round trip

## The problem
X is a round trip between zones, z one within a zone, and S a sync. Promise 1 needs X+S for a change. We took 2X+S: the request
went to the owner, the record to two more zones, and both answers came back the same way. On separate machines, 1.37 s of a task's 1.82 s
was its frame's 200 writes. [Tuning the path](write-path.md) had gained a few percent.

Changes of names were much worse than that, which we saw only once the local cluster had a delay. With X = 5 ms and z = 1 ms a write took
13.5 ms through a mount, but a create 33 and a rename 44. The kernel asks for the folder's attributes and for each name before it sends the change.
The mount's previous change had revoked the mount's own leases on all of those, so each question was another round trip.

## Options
| option | a write | a create | verdict |
| --- | --- | --- | --- |
| Buffer writes, as the peers do. | 0 | 2X+S | Breaks promise 1. |
| Put each file's owner in its writer's zone. | X+z+S | 4X+2S | Every create becomes a transaction. Not built. |
| The client streams to three replicas itself. | X+S | 2X+S | Saves z/2 more on writes alone, and needs a second kind of log, with its own seals, credit and repair. Not built. |
| **The replicas report their syncs to the client.** | X+z/2+S | X+z/2+S | Chosen. Order, recovery, credit and fencing stay at the owner. |

The owner puts its whole reply beside the record, and each replica forwards it once it has synced. Two reports of one epoch and position are the
same evidence on which the owner itself commits. We first planned a separate early message from the owner with the result, and reports from
only the replica in the client's zone. But the owner's own volume is one of the replicas, so its report can carry the result. Letting all three report needs
no knowledge of the client's zone, and takes the faster of two on a flat network. The price is nine messages for a change where there were six. The ordinary
reply always follows, so a lost report costs nothing but the gain.

## What an early change demands
The client may now know of a commit that the owner does not. Each rule has a schedule in `simulation.EarlyAnswersNeedTheirRules` that fails without it.

- It revokes nothing, nobody else holds the file's size, and whatever hidden change it builds on is early too. Otherwise it takes the old path.
- A read waits for it. We first meant a read to wait only for the changes logged before it came. That is not enough for a read of two keys, such
  as a look-up with its inode: it could see a later rename without the write that was acknowledged before that began. It is not enough for a lease on a size either, which is
  granted even while a change is hidden. So a read waits for every early change to what it reads, and while it waits no further change to those keys is early.
- That wait is by lease key and not by stored key. By stored key, each look-up in a busy folder would wait for a commit, since every create rewrites the folder's inode.
- **A fault found by reading.** A replica may [vouch alone](restarted-replicas.md) once it has all that a restarted one had acknowledged. The owner knew that
  from the acknowledgments that it had heard. A report to a client is one that it may never hear, so it now counts all that it has asked to be reported.

## The maker's own leases
A lone client's change nearly always revoked something: its own lease. So nothing would have been early.

| option | verdict |
| --- | --- |
| Take no lease before a change. | What the mount did, by reading the caller's system call from `/proc`. The look-up itself still costs a round trip each time. Removed. |
| Let the answer carry the revocation. | Wrong: between the commit and the answer, another thread here reads the old value after another machine has read the new. |
| Give the leases up with the request, and get new ones with the answer. | The kernel holds other names under a folder's listing. They would be uncovered whenever no new lease came, and cannot be dropped under the folder's lock. |
| **Promise not to use them, and stay among their holders.** | Chosen. Others' revocations still arrive, so nothing is ever uncovered, and an answer without a renewal only empties the cache. |

The answer renews what the maker held, with the change applied. A listing takes the change as an edit, and merges its edits at the square root of its length, or filling a
large folder would be quadratic. A key that keeps changing is leased to nobody, except to a client that made both of its last two changes.
A restarted mount cannot know all that its predecessor had promised, so it takes no such lease on those shards until the old requests have expired.

## Two more causes of round trips
**One large file sent the next 64 to other shards.** The first trial still showed creates of 23 ms. The test had written 300 KB in each folder, and the
[forecast](frame-bursts.md) then took the folder for one of frames. A copied tree is just like that. Now a folder in which one client closes each file before it makes the next keeps them all.
Our first form of that rule looked only at the file before. It kept every frame that followed its own small files, which a test caught.

**Mounts that look for frames and then create their own** each waited 1.65 s. Each kernel held the others' names as absent, under a folder lock that its own create had taken.
A change is now bounced while any absent name is cached, and the repeated call waits until those are dropped. That took three tries, with 20 mounts and 160 creates:

| | creates over 1 s |
| --- | --- |
| before | 140 |
| wait in the repeated call's GETATTR | 40 to 60; it did not help to wait for longer |
| also in its LOOKUP of the folder, which can make that GETATTR needless | 40 |
| a revocation stops waiting for a name that another call has dropped | 0; the longest took 42 and 87 ms in two runs |

## What it gave
[The figures](figures-of-earlier-releases.md#across-zones) are from separate machines. A write fell from 20.1 to 12.0 ms, a create from 39.5 to 12.0 and a rename from 49.3 to 12.8, against a
floor of 9.17. Of the 2.8 ms left, about 0.8 is the half round trip inside the client's zone and 0.1 the FUSE call. The rest has not been profiled.
Direct streams could save only the first of those, so they were not built.

We expected render night's median wait to fall by two fifths, as a write's did. It fell by about a fifth. The runs were short, and the same build had made warm
starts slower, by [reading directly](direct-reads.md). `crowded-folder` got slower too, from 313 to 217 tasks a second in one run each, and we do not yet know which change did that.
One suspect is that a look-up before a create is now leased, and a listing with it, where other mounts are about to revoke both.

## A rename behind a close
A close logs a record in the background, which clears the writer's name from the inode. A rename follows at once and builds on it. The close was not early, so the rename could not be, and crossed between zones twice.
That record is now marked early if it outdates no key, though nobody is told of it early. That is safe for four reasons.

- Logs commit in order, so two reports of the rename prove the close's commit too.
- It revokes nothing and announces no size, so it needs only that commit. It is marked by the same test as any other, so every hidden change beneath it is early.
- It writes only the inode's `Closer` and `Short`. Changes read those from the latest state, and a snapshot waits for every hidden record. No other read uses them, so none can tell that it has passed the close.
- A close that makes a file immutable outdates its attributes, and takes the old path.

One caller created a file, wrote 4 KiB, closed and renamed it. Both builds ran side by side on four cores, with journals in memory and the machine's load near 55, and took turns through a mount in each zone. These are medians in ms.

| Round trips | The rename, before | After | All four calls, before | After |
| --- | --- | --- | --- | --- |
| Flat | 2.0, 2.1, 1.5 | 2.3, 1.6, 1.4 | 5.3, 5.3, 3.7 | 5.9, 4.1, 3.5 |
| 1 ms and 0.2 | 4.1, 3.4, 4.1 | 3.2, 3.1, 3.0 | 9.6, 9.1, 10.0 | 9.0, 8.8, 8.6 |
| 5 ms and 1 | 13.3, 12.7, 8.6 | 8.5, 8.0, 8.0 | 31.9, 28.9, 24.2 | 25.9, 23.9, 24.2 |

So it saves one crossing, and nothing on a flat network, or where the owner is in the caller's zone. It costs the rename's three reports. A first series, on fresh clusters and a shared disk, showed no gain: its zoned renames varied from 3.4 to 7.5 ms with no change at all.

## Not done
`mkdir` is still a transaction, at 4X+2S, since a new folder goes to another shard. An intent logged ahead of time for a blank inode would make it one commit, but the first
change in the folder would then wait for that intent to finish. A create in a folder whose attributes other mounts hold still revokes them, at 2X+S.

## Details as of 0.6.0

**Early answers.** A change that revokes nothing needs only its commit, so the replicas tell the client directly that they have synced it. The client returns
once two agree, after one round trip between zones and a sync. Until the owner has heard too, reads of what changed wait (`server/shard/early.go`).
A client surrenders its own leases for the length of its change, and the answer renews them with the change applied (`frontend/fsclient/surrender.go`).
So a client that is alone in a folder sends one request for each create, write, `chmod`, rename or unlink, and none between them. A long run of writes goes without renewals.
While commits spend nearly all their time in queues, only the owner answers.

A transaction's decision can be early too, and so can a record that builds on late ones which need only their commits. [Transactions under a folder's lock](spread-files.md) has both.
