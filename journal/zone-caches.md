# A cache in each zone

## The problem
A chunk had one holder in the cluster, so two bytes in three crossed a zone. At 25 GB/s that is $1,200 an hour. But a cache in each zone
holds only a third as much, and by day the hot set is larger than one zone's disks.

A GET costs as much as 20 KB between zones, so a whole chunk is 200 times cheaper from the bucket. It also takes 50 to 200 ms, where another zone takes one or two.
So a reader that waits gets only its own bytes from another zone, and whole chunks come from the bucket with nobody waiting.

## Three placements
Six nodes with room for 16 chunks each ran under virtual time, with `farm` of `cache/zones_test.go`. Six readers took 12,000 tiles of one block, and the
table has the next 12,000, from one run each. Each cell gives the share of bytes that crossed a zone, and of tiles that waited for the bucket.
Skewed tiles follow render night's law. These runs had nodes borrow for their readers, before referrals were built.

| hot set, in zones' caches | one holder | each zone copies freely | copies within a budget (kept) |
| --- | --- | --- | --- |
| 0.7, even | 67%, 0% | 1.3%, 0% | 1.5%, 0% |
| 0.7, skewed | 67%, 0% | 0.5%, 0% | 0.4%, 0% |
| 2, even | 67%, 1.5% | 12%, **40%** | 52%, 0% |
| 2, skewed | 66%, 0.5% | 7%, **13%** | 26%, 0.1% |
| 5, even | 67%, 43% | 6%, 75% | 37%, 44% |
| 5, skewed | 67%, 13% | 4%, 26% | 15%, 18% |

Free copies push out chunks that no other zone has, and the mean tile of the third row then takes 51 ms in place of 0.5. With the budget, copies may
take two thirds of a cache at once, and after that a quarter of the bytes served. The last row is its price: one holder still waits less there.
One holder remains the way of a client without a zone. Free copying is the same code with `copyBudget.affords` always true.

## Borrowing, or referring
At first a node fetched the blocks from the other zone and passed them on. Frames that had just been written then played at 12 and 16 a second, where 0.3.0 played 20 and 27,
on four busy cores. A node now names the lenders and the reader asks them, which played 21 and 23. The same change stopped fetching frames ahead
that another zone has and that will be read before the bucket could answer. The two were not timed apart.

## Sixty nodes
Six nodes grew by 54 spot nodes, all on four cores, and eight Go clients in three zones read even tiles of 512 MiB that had been cached once. By the nodes' counts, 25% of the
bytes crossed a zone in the first 7 s, and 1.4% in each of the next two runs of that length. What that rest consists of was not traced.

## Wrong guesses
- After one silent node, a reader first left its zone. A later read then met a second node of that zone, which waited for the silent one again. It now takes two silent nodes, or one spot node.
- A crowd's referrals made a cold chunk look hot, so it was fetched twice. A copy now starts only once a lender is known to have the chunk.

## Unflushed bytes
At first a new frame was read from its owner, and each zone fetched an unflushed chunk whole from there, even for one tile. With render night's republishing,
70 to 79% of the bytes read crossed a zone. Yet those bytes are in every zone already, in the journal's replicas.

| option | why it was kept or passed over (reasoned) |
| --- | --- |
| The owner sends only the tile. | A hot texture would still cross once for each zone, and frames as before. |
| The owner gives the reader a list of records, which the reader takes to its zone's replica. | A project's credential could then name any record. The list would need a signature. |
| The owner names the replica, and the replica asks the owner for the list (kept). | It costs one more round trip for a file, and none for a read below 64 KiB, which the owner answers. Clients and cache nodes share one way. |

Render night ran on six nodes and four mounts, all on four cores, with 24 textures of 8 MiB, one republished each second, and frames of 1 to 2.5 MB. In a steady 40 s,
91% of the bytes crossed before the change, and 3.0, 4.3 and 2.9% in three runs after it. Most of the rest is a chunk's first tiles in each zone.

With journals of 512 MiB in place of 2 GiB, 3.0, 9.5 and 11% crossed. A filling journal flushes a texture while it is being written, and its chunk then has both a base and later changes.
A replica now puts such a chunk together too, with its base from the bucket, but only if no reader waits. That serves warming, copies and clones. It did not help in those runs, where readers waited.

A test then showed a wrong guess. Once one zone had cached an unflushed chunk, the others' long reads were referred there, and crossed after all.
A node now asks the owner before it refers a long read. A tile is still referred, since that is sooner than a whole chunk.

`status` could show a share over 100%, because it counted the bases that flushes read back. Those are now left out.

## Where the bytes cross
We counted each node's replies by method and zone. Render night ran on six nodes and six mounts, all on four busy cores, with one task a second, 1 GiB of textures and cache disks of the advised 680 MiB.

- **A tile made its whole changed chunk cross.** A flush in the middle of a write leaves a chunk with a base and later changes, which the owner put together. Now the zone's replica does that, and meanwhile the owner sends only the tile.
- **Asking whether a lender had a chunk fetched a block of it.** It now fetches none. That was half of the small transfers between nodes.

With journals of 2 GiB, 2.3, 2.0 and 3.1% crossed in three runs of 150 s, after 30 s of warming up. An earlier run with 10 s of that had 4.6%. No run of the old code had this shape, so the gain of the two changes is not known.
With 1,832 random writes into the cache disks' files, 2.3% crossed and every byte was right.

We first blamed tiles for the rest, and were wrong. With journals of 1 GiB and 64 shards, 9% crossed before the changes and 11% after. Nearly all of that was frames: a filling journal flushes them before their readers come, or before
their headers are written. The 11 to 12% of [the run on separate machines](where-the-time-goes.md) is probably the same, since only 12 s of its writes were unflushed. So the share depends on the journals' size as much as on the caches'.

## Still open
A flush leaves its chunks in the owner's zone, so a frame that is first read just afterwards crosses two times in three. The bucket would be cheaper, but takes 50 to 200 ms.
A chunk that has both a base and later changes, or that is a clone's, is put together by its owner for a long read or a header, and crosses whole.
A default night on 32 cores has 1 GiB of textures and 512 MiB of cache in a zone, and about a quarter of its bytes crossed.

## Details as of 0.6.0

**Zones.** A node that lacks a chunk refers its reader to the other zones' holders. If the chunk is read again, the node copies it from the bucket, which costs less than
crossing a zone. Such copies have a budget, so a hot set that outgrows one zone stays spread over all three (`proto/cache/zones.go`). A cold tile does not wait
behind whole chunks, but fetches its own blocks too (`overtake.go`). Nodes keep **hot lists** in the bucket, and load their part of those when they join, or when
their zone has shrunk by half, though not while shards move (`warmer.go`). Loading pauses while shards move.

A file's contents have a lease of their own, so its readers carry on while it is renamed or unlinked. A file that keeps
changing gets no lease, and the client reads it from the owner. The first two readers of a file
that is not yet flushed also go past the caches (`server/shard/fresh.go`). The owner sends those readers, and cache nodes, to the log's replica in their own zone,
and tells that replica which records to read (`near.go`). If the replica fails, the owner sends the bytes itself.
