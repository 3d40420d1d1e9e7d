# Runs, packs and the way to the bucket

## The problem
A shard may have five million files, a node has up to 1,024 shards, and most of those are tiny. Lookups run under the
shard's lock, so they must never wait. Checkpoints of small shards must cost one PUT, and no checkpoint may take long,
because a handoff and the journal's trimming both wait for it.

Figures are from `go test -bench . ./internal/server/tier` on a shared 32-core AMD EPYC virtual machine, with the bucket in
memory. Only the chosen designs were built: every comparison below is reasoning.

## Format: our own blocks, not Pebble's sstable
Pebble's reader calls out for bytes and waits. To make it fail instead, we would have had to return an error through its
iterators, and cache beneath it, where a block is checked and decoded again at each use. It also brings 26 modules.
Our format is one kind of block, searched as it is stored. Data blocks, a run's index with its Bloom filter, a pack's
index and an exported overlay all use it, so there is one parser to fuzz. We gave up prefix compression.

A block's checksum covers a random id of its run, and the same id keys every cache. Shard, epoch and sequence number
would not do: a cache disk that outlives a reformat would see them again.

| On a million keys, drawn at random | Two runs, the second on a busier machine |
| --- | --- |
| Get of a key in a run | 3.1 and 4.0 µs, no allocation |
| Get of an absent key | 0.40 and 0.65 µs, no allocation |
| Put | 0.22 and 0.31 µs |
| Scan of 100 keys | 13 and 18 µs |

A present key was guessed at under 1 µs. The likely cost is processor cache misses in two binary searches; it has not
been profiled. Smaller blocks, or a hash table in each block, are the things to try.

## Merging: levels, not tiers
Size-tiered merging writes less, but now and then rewrites the whole shard, about a gigabyte, inside one checkpoint.
Merging in the background would need a second writer of manifests, with its own rules for handoffs. So runs are 4 MiB
objects in levels that grow eightfold from 512 KiB. A checkpoint merges its changes into the first level where they fit,
and then moves single runs down, those that overlap least. Runs that no new key falls in are kept as they are. A store
under 512 KiB is one object: one PUT for a checkpoint and one GET for a cold start.

| 3 million keys, 20,000 to a checkpoint | Bytes put for each byte stored | Largest checkpoint | Objects |
| --- | --- | --- | --- |
| in order | 3.0 | 10 MB | 39 |
| scattered | 7.3 | 38 MB | 41 |

The bound is on average only: one run whose keys are spread thinly over a large level rewrites much of that level.

## A manifest of constant size
The manifest listed every run, at about 55 bytes each, and travelled in a handoff's preview, in the log's marks and in a stopped
configuration. Their readers refused it at 1 KiB, 64 KiB and 1 MiB. So a shard of 550,000 files could not be handed off, and a larger one
was written and then could not be read. We had tested large stores and handoffs, but never both at once.

| option | verdict |
| --- | --- |
| Raise the readers' limits. | At 5 billion files a stopped configuration would be about 15 MB, and each seal's answer would carry a shard's whole list. The next limit would only be further away. |
| Point at the seal, which has a copy already. | No further PUT. But the seal has no parity, and would be the only copy: one flipped bit would lose a shard. |
| **Past 1 KiB, write the list as one more run, the catalog.** | Chosen. It has parity, the caches, fsck and the fetch from a peer, all without new code. It costs a large shard one PUT for each checkpoint and one GET in a cold takeover. A small shard pays nothing. |

A handoff still sends the whole list with the overlay, 14 KB for 5 million files by arithmetic. Fetching the catalog instead would put a round
trip in the pause. The list counts towards the 64 KiB above which the state is copied ahead, so the pause does not grow with it.

## Tombstones
Queues are scanned from the front, across everything deleted so far. A Delete leaves no tombstone when the layers below
are known not to hold the key. A merge drops a tombstone when no later level's filter passes its key. And a run moves
down early once it has 256 tombstones, and one for each 64 entries that the move would rewrite.

## A cold scan must finish
If Load only filled a cache, a scan longer than the cache would evict its own start for ever. So a scan's Load holds all that the
scan has passed and as much again, which doubles its reach at each try. The cache can pass its bound by what is held, so
further readers wait once it is 64 MiB over. One Load is not limited: scans of a whole big store should go by pages.
Holds first ended after two seconds, for fear of leaks. [That was a mistake](cold-metadata.md).

## The request rate
Halving the rate at each 503 would let a stray refusal in every hundred wear it down to nothing. Instead each answer
adds 0.1 requests a second and each 503 takes 2 away, which settles where one request in twenty is refused. In simulation,
64 writers against a limit of 50 a second made 2,996 of a possible 3,000 PUTs in a minute, with 151 refused, and the
slowest writer made 42 against a mean of 47. Reads and writes have separate rates. There is none for each prefix, so
a hot prefix can slow a node's other shards.

## Neighbours in a pack
A ranged GET must stay inside its object, and a chunk's location does not give the pack's size. So each record starts
with 36 bytes: its name and the pack's size. The first small read of a pack learns the size. A second, a little further
on, looks like a walk through a directory and brings the next 512 KiB too. Reading the index instead would cost a GET
more for each pack, and always reading ahead would multiply the bytes of random small reads by 30 or more. In simulation, 1,000
files of 8 KB read in order through six nodes took 25 GETs.
