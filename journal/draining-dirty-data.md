# Draining a node that is full of dirty data

## The problem

A handoff moves no payload, so it was meant to be independent of dirty data. `shoal bench drain` was written to check that.

## What grew

**The overlay.** It lists every unflushed write. The new owners' logs showed 40 KB in the pause for a shard with 15 MB
of frames, so 200 GB on 256 shards means 2 MB each. Above 512 KiB the old owner first tried a checkpoint, for up to
2 s, which a throttled bucket does not grant.

| option | outcome |
| --- | --- |
| Try a checkpoint first | Puts the bucket on the handoff's path, once for each wave of 128 shards. Reasoned, not measured |
| Skip it when much is dirty (commit 6c5fbd0) | Takes the bucket off the path, but the pause carries the whole overlay |
| Copy the overlay ahead, and send only the changes since | Kept. In its test the pause carries 21 KB in place of 127 KB, under eight writers |

A checkpoint between the copy and the pause may delete the runs that the copy stands on, so it voids the copy, and the
whole overlay goes as before. Copies are numbered, since a late duplicate request would restart the list of changes. A
node fetches four at a time, or they would queue in front of the paused shards.

**Not the size, but the order.** The planner replaced the leaver's replicas before it moved its shards, and both draw on
one allowance of handoffs. Shards now go first. With a crash in the middle, single runs vary by more than this saves.

## What did not

Memory. Heap profiles of a node during a drain of 3 GB showed 290 MB of packs under way, which is their limit, the
64 MiB cache, and little else. A node is at about 1.1 GB resident whenever it flushes at full speed.

## Still open

The median pause on real processes rises from about 5 ms at 1 GB to 50 ms at 5 GB. It is not the bytes: in one run 128
shards with 402 bytes at most paused for 107 ms. It follows how many handoffs run at once (4 to 13 ms for 16) and the
flushing and copying beside them, all on one disk here.

## Wrong guesses

- The first workload kept each crashed node dead until every shard was served. That can be never: a segment with one
  replica on a dead node and one on a node that has just restarted must wait for the dead one. It now waits 5 s at most.
- With the drain's throttle in force from the start, a fifth of 3 GB had reached the bucket before the drain began. The
  bucket now takes one PUT a second while the node fills.
- "Safe to terminate" came too early to have included a copy of 200 GB. The node that was to take the copies had just
  crashed, which left two zones to ask for, and both had everything. The third copy follows when that node is back.
