# Read leases

## The problem
4,000 clients cache names, absent names, listings and attributes from up to 1,024 shards, and must never answer from an
outdated cache. Shards move while they do. Clients do not listen, most are idle at any moment, and some freeze.

## What was built
A lease on a key has no end of its own. It counts within the holder's *term* on the shard, while a 3 s lease on that
shard runs. A cached entry points to its term, so a hit is a hash look-up, a clock reading and a comparison, and ending a
term touches no entry. A handoff carries terms, expiries and holder sets, and revokes nothing.

## Options
The options that were passed over here were only reasoned about.

| decision | chosen | passed over, and why |
| --- | --- | --- |
| heartbeat | stateless: the shards, and one digest of their terms; a byte a shard comes back | a session that shards attach to makes a heartbeat O(1), but both sides must agree on its members through lost replies, restarts and moves. Sending the terms takes about eight times the bytes |
| finding a moved shard | the old node says "also poll that node", once for a batch of handoffs; the next heartbeat learns the rest | a notice per shard and holder is 2 million notices when 6 nodes become 12 |
| waking from idleness | the first miss brings a grant; if its term is the old one, the whole cache counts again | a resume message is one more round trip, for the same news |
| grants in flight | 512 revocation marks, indexed by a hash of the key; a collision only forgoes caching | a counter per shard voids every reply on a busy shard; a list of requests in flight gives the mount no way to check an answer later |
| holder sets | a slot number inline; from two holders a list, from 33 a bitmap | a roaring bitmap keeps 4,000 holders as an 8 KB array, against 500 bytes |
| write-hot keys | no lease for four times the gap between the last two changes (0.1 to 2 s), and only after a second change within 1 s | a fixed pause after any recall sends 4,000 readers of a republished texture to its owner |
| evictions at a handoff | their unconfirmed holders go back into the exported sets | waiting for them lets one frozen client stall a move for 3 s |
| client caches | chained hash tables that readers cross without a lock, evicting by CLOCK | an LRU list writes on every hit; the otter library runs goroutines of its own |
| listing unasked | after 3 misses in one version of a directory, and four times as many for each further page | counting misses alone would list an output directory again after every frame |
| a cancelled change | goes on in the background, and later changes to that inode wait for it | dropping it lets a late copy land on top of the program's next write |

The marks are written twice for each revocation, before and after the cache drops the key. The first stops a reply in
flight from putting the key back. The second is for a reader that hit the cache between the two: the mount would
otherwise give the kernel that answer after the revocation had passed.

## Measurements
A shared 32-core AMD EPYC virtual machine, at a load of 12 to 24, so times are on the high side. The benchmarks are in
`internal/proto/lease` and `client`. Ranges span two or three runs; other figures are from one.

| what | result |
| --- | --- |
| recall one key from 4,000 holders, each with its own TLS connection on loopback, both ends in one process | 66 to 75 ms, as the mean of 30 |
| a heartbeat for 171 shards | 228 bytes |
| the grantor's memory | 86 bytes a key with one holder |
| granting a new key while the tables grow to 1.2 million | 1.0 µs |
| a cached inode of one chunk, in the client | 186 bytes |
| cached `Stat` of a path of four names | 2.2 to 2.3 µs on one thread; 0.36 µs a call across eight |
| cached read of 8 KiB | 0.70 µs on one thread; 0.095 µs a call across eight |
| a 20 MiB file in 128 KiB reads, simulated network | under 4 round trips |

Reading `CLOCK_BOOTTIME` is a system call, and took half the CPU of the two cached cases. The clock now reads
`CLOCK_MONOTONIC` and adds a measured difference: 57 ns against 265. The table is from before that.

At 60 nodes, heartbeats had to be relayed, and a file's contents needed their own lease: see [resizing](resizing.md).

## The grantor's locks
At first one mutex guarded a node's whole grantor. A lock for each shard looked no better, since a heartbeat spans all of a
node's shards. But with 4,000 holders on each of 171 shards, every grant queued behind heartbeats, and both behind handoffs.

Now a term has two halves. Its expiry is in the holder's session, in blocks without pointers, so a heartbeat takes one
lock and reads memory in order. Its slot is in the table, whose lock covers grants and recalls. A round's confirmations
count down without the table's lock, and a session has one timer for all its polls.

Three alternated runs of e84eea2 and 8c957c3, on eight threads, at a load of about 17:

| what | one mutex | sessions and tables |
| --- | --- | --- |
| a heartbeat for 171 shards | 13.1 to 13.7 µs | 3.1 to 3.3 µs |
| a heartbeat and ten grants, on all threads at once | 62 to 66 µs | 4.3 to 5.1 µs |
| `Export` of 4,000 terms and up to 4,000 keys | 2.8 to 4.2 ms | 0.8 to 1.0 ms |
| that and `Open` | 6.1 to 9.6 ms | 2.1 to 2.7 ms |
| granting a new key, on one thread | 0.71 to 0.83 µs | 0.81 to 0.83 µs |
| memory for a term, its share of the session included | 90 bytes | 59 bytes |

Half of what is left of a handoff is the visit to each term's session. A waiting poll is still a goroutine and a context.
[Recalling a key from thousands](relayed-leases.md) has what was done for recalls.

## Wrong guesses
- A key was expected to cost the grantor 64 bytes. The slack in Go's maps makes it 86.
- The first benchmark of hits did not speed up with threads. The cause was a mutex in the simulated clock.
- `Close` used `sync.Once`. A second caller then waits on a mutex, which stops virtual time for good.

## Open
- One revocation missed while idle costs a client its metadata for that shard. File data stays, since chunk names never
  change their bytes. Nothing revalidates the metadata by version.
