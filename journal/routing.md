# Routing

A client must leave a hung owner soon after its shard has moved, and learn of new nodes without meeting errors. Neither
may cost much for each call, or for each of 4,000 clients. The options below were weighed by reasoning alone.

**Hung tries.** A timer for each try is simple, but every call pays for it. Instead running tries sit in a ring that one
timer ages every 100 ms, and only while the ring is not empty. `Do` measures 270 ns and three allocations, two of them
for the context through which a try can be abandoned.

A first draft abandoned a try only for a table newer than the try, because a hint can be ahead of the table. But a hint
can also be behind: a new owner that has not yet seen its epoch points at the dead one, and the client would wait there
until the connection failed. Now any hung try at a node that the table does not name is abandoned, and the grace doubles
each time, so a slow call still gets through when it is the table that is behind.

**New tables.** Asking each second would make 4,000 calls a second and still be half a second late. Each client keeps one
long poll of 10 s at a random node. It is not free, since an open call makes the connection ping every second or two.
Errors and hung tries also start a hedged refresh, which believes "nothing newer" only from two nodes.

**Deltas** are made from the asker's exact table, of which a node keeps the last 64; otherwise it sends everything.
Stamping each shard with the epoch of its last change would need no history, but is wrong when a shard moves and moves
back during epochs that the node skipped.
