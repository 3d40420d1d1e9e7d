# V211: a growth sent the readers of fresh frames to the bucket

Found on real processes by a tester, a model.

## How it showed

Six nodes flushed frames on full links, rested, and grew to twelve. Then 69 and 35 of 300 frames came from the bucket, against 1 with no growth.

## Cause

On a full link an owner keeps the chunks that it flushes, and sends them to no holder. A miss asked only the shard's present owner for those.

## Fix

Each node remembers a shard's last owner for six hours, and a miss asks that one too. Then 2 and 5 of 300 came from the bucket.
To push the chunks once the link is calm was the other way. It was not built, since it would send frames that nobody reads.

## Cost

For six hours after a move, a miss that no cache can answer makes one more round trip. The chunks are still lost to a node that starts after the move, and to all once the shard has moved twice.

## Test

`cache.TestWhatAnOwnerHasHeldBackIsFoundAfterItsShardHasMoved`.
