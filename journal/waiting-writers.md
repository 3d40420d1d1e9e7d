# Waiting writers

Three faults showed when the journals were full.

## They sent their bytes again and again
A node holds 64 MiB of one connection's writes, and answered the rest with "busy". The client tried again ten times a second, with the payload.

Credit ahead of every write would cost each a round trip. A request that only waits for room and then returns lets every waiter through at once, and most are refused again.
So the place is kept where the budget is, in `wire`. A write that is over budget has its body dropped and is queued. The node sets
its cost aside, and then invites it. While one write waits, the connection's next ones send only a header. An ordinary write pays nothing, and
one that waits is sent twice at most. The same goes for a shard with no owner: after two failed tries, a large write asks first.

## They got EIO after ten minutes
A shard forgets answers after 11 minutes. A ticket names a position that its client had heard of, and if later answers are
gone, the shard cannot say whether an earlier try was made. There were two ways to get there with nothing really unknown.

- The write waited for room for that long, after a reset. Now the client asks after its ticket every 2.5 minutes.
- The position was old from the start, and the first try went into a connection whose node had just lost power. We found this one by reading, after the first was mended.
  Now every grant carries the shard's position, and a client that has heard none for five minutes asks for one. That is the round trip which it used to spend on
  a refusal, and a create after a look-up no longer needs it at all.

To keep answers for a day would cost a record for each slot of each client on each shard. To date them by the calendar would let a jump repeat an append.
What is left is a client that is cut off for ten minutes from a shard that serves others, with a try unanswered. Its outcome is really unknown.

## They held up everyone else
Sixteen writers made frames on one mount, with 128 MiB journals and a bucket that took 5 PUTs a second. Another mount made small changes.
These are single runs of 190 s on a busy machine.

| | longest small change | p99 of a small write | frames written |
| --- | --- | --- | --- |
| a full journal admits nothing | 140 s | 7.5 s | 625 MiB |
| its last eighth, up to 256 MiB, is for changes of 16 KiB or less | 0.1 s | 11 ms | 410 MiB |

The frames get less, since the journals have less room for them and the small changes now use PUTs too. That run also measured fill against the smaller
capacity, which made shards flush sooner: a test of small files went over its count of PUTs. Fill is now of the whole, and jumps to 1 where large writes wait.

The queue for room was in order of arrival, so a client with 64 writes in flight made 518 while one with 4 made 32. Clients now take turns by bytes, as in
start-time fair queueing, and made 313 and 197. A client that makes only small changes can still use up their room while the bucket is down.

## Details as of 0.6.0

Each node paces its requests to the rate that the store accepts, with clients' reads apart from writes and from its own reads.
If the bucket takes less than clients write, the journals fill. From 50% each write is delayed, and at 100% large writes wait. Each journal keeps an eighth of its room, up to 256 MiB,
for changes of up to 16 KiB, and a reserve for the records that empty it. It counts as 100% full once only those are left. Large writes then get half of
the room that flushes free, so a steady load of small changes cannot shut them out. Every change counts at the size of its record. Reads of cached data go on throughout.

A change across shards that waits for room or for the bucket lets go of the other shards after 1 s, and begins again once it would not wait. A new folder stays on its parent's
shard if the shard that was drawn for it does not answer within 1 s.

Clients that need the same full journal share it about evenly, however many writes each has in flight, and those whose shards are on emptier ones go faster. A journal
that fills before a frame is complete also has some chunks written twice.

Large writes then wait their turns, client by client, and small changes pass them. While a node's commits are late it flushes and repairs more slowly, until its journal
is 40% full. What it flushes meanwhile is not put in the caches, so its first reader waits for the bucket.

A write that the node has no memory for is queued without its bytes, and invited later (`base/wire/credit.go`).
