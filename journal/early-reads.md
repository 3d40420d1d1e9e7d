# Reading during a takeover

## The problem
A killed process cost as much as a silent machine: every call to its shards waited for 2.8 s. Watchers took 1.75 s to call it dead, and the new owner then waited out its lease.

## Seeing the death
A machine whose process has ended refuses connections. A watcher that meets such a refusal, from a node that answered until just then, takes it for dead at once. It polls the others again and plans 30 ms later, so that processes which die together share an epoch.
Its polls name the dead, since the other nodes would otherwise vouch for a dead planner for another second.

A firewall can refuse on behalf of a living node, so a refusal shortens no lease. Changes still wait for about 3 s.

## Which reads are safe
The old owner may live, and hide a committed record until its holders have confirmed. Its clients may also still read their caches. So the new owner answers only reads that touch no row of a record past the last position that the old one had shown. Appends and heartbeats carry that position.
If a checkpoint has passed it, the rows are unknown, and all reads wait. So they do if no replica has vouched.

| order of the takeover | verdict |
| --- | --- |
| Seal, read early under a lease of its own, wait, commit the start record | A model had checked this, and it was not built. The log's end is not final during the reads, so a later takeover can bring back a change whose call was given up long before. The planner may also drop such a segment as void while its lease runs. |
| **Seal, commit the start record, read early, wait** | Chosen. The end is final, and the lease is the ordinary one. The owner reports its segment only after the wait, so a later takeover seals the old segment too, and waits for the same lease. |

The same model was changed to the second order. It found no violation in all 28.8 million states with two owners and two writes, nor in all 65.8 million with three owners and one write, each with a caching reader.
It fails if reads are not held, or are held only for uncommitted records. No search with a restart or an old disk was finished.

Early reads grant leases, because a mount opens no file without one. A client's term with the old owner can thus end before its time, which a mount treats as any other lapse.

## What it gave
Six nodes and six mounts ran on 32 cores. Render night ran on four mounts at 80% of the rate that a closed loop had just reached, 8.6 or 10.6 tasks a second, with frames of 2 to 5 MB.
Around each kill a fifth mount read 500 flushed files that it had never seen, and a sixth wrote to 500.

| killed | open and read: median, p99, longest | reads over 1 s | longest write |
| --- | --- | --- | --- |
| n1 | 0.14, 0.62, 1.10 s | 2 | 2.85 s |
| n0 | 0.14, 0.57, 1.00 s | 0 | 2.73 s |
| n1 | 0.14, 0.83, 1.20 s | 2 | 2.76 s |
| n0 | 0.14, 0.53, 0.66 s | 0 | 2.97 s |

With a node cut off in silence, under a light load on four cores, the longest reads took 1.75 and 1.71 s, and the longest writes 2.80 and 2.85 s.

By the code, after a kill such a read waited for the next poll, up to 0.25 s, and for the configuration's PUT. It then waited for the new owner's cold metadata and the file's own bytes, at 50 to 200 ms for each request.

## Polling when a connection ends
A watcher now polls a node 5 ms after any connection to it has ended. These are the longest reads around each kill.

| setting | at the next tick | at once |
| --- | --- | --- |
| virtual time, a bucket of 5 to 10 ms, six kills | 71 to 270 ms | 29 to 46 ms |
| four shared cores, 80% of the peak, in turn | 0.62, 0.71, 0.50, 0.44 s | 0.48, 0.58, 0.85 s |
| 32 quiet cores, 80% of the peak | 0.62, 0.50, 0.94, 0.57, 0.59, 0.69 s | The script failed. |

On real processes the gain is lost in the spread of the store's answers. The last row is the setting of the first table, on later code. Why that no longer took over 1 s was not traced.
Warming a successor's metadata all the time was passed over, since it would save one or two GETs at the price of a second copy of every working set.

## What went wrong
The extra round of polls took for granted that the watcher had a record of every node, which only a tick made. A seed in which a node joined just before a refusal crashed there.

## A planner that is killed just before a tick

A reviewer, a model, saw reads take 510 ms after a kill, in place of 45, once in about 200 simulated runs. The watchers' polls were under way as the refusal came, and their replies still named the old planner.
A watcher now polls all nodes again before it plans. `TestAPlannerThatIsKilledJustBeforeATickIsReplacedAtOnce` failed 35 of 40 runs without that, and none with it.

## Details as of 0.6.0

**Early reads.** During that wait the new owner makes no change, but answers reads and grants leases. Each message to a replica says up to which position every record is visible, and the seals return that.
A read of any key that a later record has written waits, since the old owner may still serve the value before it (`server/shard/commit/overlap.go`).
