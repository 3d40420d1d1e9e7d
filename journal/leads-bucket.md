# Leads on flushing, the bucket and the cache

Each was suspected or admitted, and not shown.

| The lead | The verdict |
| --- | --- |
| A flush may take a stopped volume for a lost record (`journal.fetchLocal`) | True, and fixed with [T1](bugs/T1-a-flush-destroys-what-it-cannot-read.md): such a replica says "busy". The simulator now fails the reads of two zones' disks, or of all |
| An empty later page of a listing may hide the newest checkpoint | Fixed with [T3](bugs/T3-empty-listing.md), unless the page is well formed, which nobody can tell from a true one |
| A drain's paced flush never gives back what it abandons (`pace.flush`) | True, and fixed: only a flush that has had its turn pays. `TestFlushesThatAreGivenUpCostLaterOnesNothing` |
| A long chain of small writes is walked under the shard's lock | True. Its quadratic part is fixed as [T18](bugs/T18-long-chains-hold-the-lock.md). The walk itself is bounded by the shard's 32 MiB of metadata |
| A compaction may write off a pack when metadata is away for a moment | True, and fixed as [T17](bugs/T17-compaction-writes-off-a-sound-pack.md) |
| A cold and popular chunk can wait 12 s | True, and fixed as [B15](bugs/B15-cold-popular-chunk.md) |
| A node kept 99 MB dirty for 80 s while the bucket took other PUTs | Seen again, as 172 MiB for 179 s. Its flush stood behind a hundred small ones. Fixed with [B12](bugs/B12-signs-of-life-starve-flushes.md) |
| A bucket that refuses only the watermarks stops all flushes | Fixed for reads as [T14](bugs/T14-unreadable-watermarks-stop-flushes.md). For writes it is meant: a salvage could disown what was sealed without them |
| A takeover forgets what a silent client had open | Fixed as [L3](bugs/L3-open-files-purged-after-a-failover.md). Its price is the known issue [L14](bugs/L14-a-dead-worker-keeps-deleted-files.md) |
| The day for a silent client holds only up to 16 GiB a shard | True. The known issue [L26](bugs/L26-open-files-beyond-the-bound.md) |
| Refused keys, and archived, damaged or missing objects, give EIO | Ruled out as a bug. One node's keys give none since [B3](bugs/B3-one-nodes-keys.md). For the rest there are no right bytes to give, the error lasts only while the cause does, and nothing is destroyed meanwhile. A shard whose counts are lost holds up no other ([J7](bugs/J7-one-wait-holds-up-others.md)) |
| Heaps and descriptors still rose after an hour of soak | Not settled. It takes a soak of several hours, which was not run |

## Storms on reads

One seed in sixteen ends with a spell of up to 40 s in which the bucket gives false 404s and empty listings, or fails its reads, or the disks of two or three zones fail theirs. Half begin with cold caches, and nodes flush, crash or scale meanwhile.
Calls are owed service from the moment that it ends, and the audit is owed every byte. During false 404s a call may give EIO, and must then have taken effect or not by its return.

A node that starts during such a spell may exit, saying that the configuration is missing or that the bucket is another. It is started again, and we count that as right: it has changed nothing.

At first a call that got EIO counted as one with no answer, which may take effect at any time. The search for an order then gave up on one seed in 160.

About 430 seeds have had such a storm, and none lost a byte or stalled after it. Seven of the first 160 failed for the two reasons above, or for an EIO that came just after the spell, for a call that began in it. One later failed in another storm.

**Unexplained.** In one run of seed 1193, before its storm on reads, writes of over 16 KiB to one shard waited 10.5 s while smaller ones went on. One of three nodes was kept out of service, and the journals had their least size. They ended 0.2 s after that node's return and a `flush`. 150 more runs passed.

## The time of `internal/server/shard` under the race detector

All but a few short tests already run in parallel, so the package is bound by its processors. A profile of two that mostly wait is flat: polls, heartbeats and their encryption. Nothing was changed. The two long tests of [J1](bugs/J1-records-jam-the-journal.md) run in CI only without the detector, and have no smaller form.
The same admission runs under it in `TestABurstOfSmallChangesWithLargeRecordsLeavesRoomToFlush` and `TestRenamesThatWaitOutTheBucketLeaveRoomToFlush`, but not with a crowd's locks or with kept files.

## Proxies

| The lead | The verdict |
| --- | --- |
| An early 412 may hide a proxy that fails large bodies | True, and fixed with [E10](bugs/E10-one-nodes-proxy-stops-all-frames.md) |
| `status` says that failover waits for the bucket, for a node with a bad proxy that cannot be relieved | True, and fixed as [B18](bugs/B18-status-blames-the-bucket-for-one-proxy.md) |
