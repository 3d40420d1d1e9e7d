# The cooperative cache

## The problem
Going from 6 nodes to 60 gives nine chunks in ten a new holder, and going back removes nine caches in ten. Neither may send
readers to the bucket, where a GET takes 50 to 200 ms. A crowd on one cold chunk must cost about one GET, and a dead node
only a short wait.

Counts and waits are from the package's tests under virtual time. Speeds are from `go test -bench . ./internal/proto/cache` on
a shared 32-core AMD EPYC virtual machine. Only the chosen designs were built: every comparison is reasoning.
[Resizing](resizing.md) has what 4,000 clients then changed: borrowing blocks, turning to new nodes gradually, and pacing.

## Who had the chunk before
Remembering the last table fails twice. A cluster grows in many steps, so the last table is soon one whose caches were
never filled. And a node that has just joined has seen no earlier table at all. Asking the next nodes in rank fails too: of
60, the old holder is about tenth. Putting past members in the configuration would make every client carry them.

So each node keeps six past sets of members, those that lasted longest for their age, and a starting node asks all its
peers for theirs. A miss asks the chunk's holder in each set, the longest-lived first. In the test, 3 nodes grew to 18 in ten
steps and shrank to 3 with no GET. The price is up to six round trips on a true miss, for six hours after a change.

A leaving node first offers names, since after growing and shrinking the old holders still have most of their chunks.
It pushes its memory, the most reused first, then what has been reused on disk, up to four times its memory in all.
The rest of its disk is lost.

## Slow or dead
A hedge on time alone cannot work: it must fire within tens of milliseconds for a dead node, and a cold fetch takes
hundreds. Having the node answer "still fetching" costs a message for each reader in a crowd, and queues behind bulk data.
So after 40 ms the caller pings the node on the control lane, one ping for all its calls, and gives up only if that takes
150 ms. The node is then passed over until a ping in the background is answered.

A node that is not a chunk's first holder fills from that holder, so failing over or spreading adds no GET while the holder
lives. A node waits only for nodes that outrank it, and rank depends on names alone, so nodes with different tables cannot
wait for each other in a ring.

| The holder is | The first read, with its GET | Later reads |
| --- | --- | --- |
| killed | 104 ms | no wait |
| paused, or without power | 483 ms | no wait |
| answering, but unable to fetch | about 6 s | the same for each of its cold chunks |

A whole zone can lose its way to the bucket. A reader then tried its nodes one after another, for 3, 6 and 9 s, and on separate machines three cold reads took
12 to 18 s. If a chunk's three best nodes were all in that zone, it never got past them. After a node that answers but is slow, a reader now turns to another zone. Having such a node refuse misses at once would be quicker, but it needs 30 s to
know. A chunk that is both cold and popular can [wait 6 s](bugs/B15-cold-popular-chunk.md) for its parent in the tree of copies.

A paused holder costs two waits, the reader's and then the next node's. The reader could pass its suspicion on, but then
one client's bad link would cause GETs. A fetch that takes over 3 s counts as stuck, so a badly throttled bucket can see
three nodes fetch one chunk.

Patience first grew only between rounds of three nodes. On paper, a reader then gave up on the second node just as that gave
up on the first, and the third case took 15 s. It now grows with each try.

## Popular chunks
A node counts demand for its hottest chunks in a fixed table. From 16 MiB/s, each read counting as 32 KiB or more, its
replies say how many nodes in each zone should serve the chunk, and readers draw among that many in their own zone. A
hint alone is too late for a crowd in which everyone reads once, so reads over 64 KiB are redirected instead of served.
In the test, 4,000 reads of a cold chunk from two zones cost one GET. Readers keep to a hint for a minute.

## Eviction
Memory follows S3-FIFO: a probation queue, a protected one, and a record of recent evictions. Counting hits would let a scan
through, since one pass over a 4 MiB chunk is many reads. So a hit counts only if it repeats a block. A hit takes 84 ns,
and copies nothing. The libraries we looked at run goroutines of their own, which virtual time does not allow.

The disk is two logs of segment files with the same roles. A file for each chunk would be millions of files, and reusing
space in place would need an allocator that survives crashes. A segment goes whole, and the records used since they were written
are copied to the protected log. Nothing is synced: a lost write is a miss, and a torn one fails its checksum. Each
segment has a file of keys, so a restart with a million chunks takes 0.27 s. Reading and checking one 16 KiB block of a
chunk takes 9.5 µs from the page cache. Use counts do not survive a restart.

That index was in memory, and stopped a disk of small files from filling. [It is now on the disk](cache-disk.md), and there are more queues.

## Details as of 0.6.0

The client answers from its cache while it has a lease on the file and its short lease on the shard runs. The lease
gives it the names of the file's chunks. It asks for blocks from the node of its own zone that rendezvous hashing picks. A miss
tries the chunk's previous holder there, then the other zones, then the owner, who sends dirty bytes or the place in a pack. Every 16 KiB block is
checked against a checksum that also covers its address. For a scattered tile the node checks the blocks, and sends only the
pages needed, under a checksum of their own. A popular chunk is copied to more nodes, down a tree.
