# Changes to a shard with a full overlay wait for a whole round of flushing (open)

**Found by** the simulator, in seed 3001660, once in 3,000 seeds.

**How it showed.** A create waited 10.4 s while the owner's link took up to 400 ms. The seed had shrunk a full overlay to 12 KB, and a batch of background work to three keys. In three repeats changes waited for the overlay for up to 6.8 s, as long as the flush under way took.

**Cause.** Only a checkpoint empties the overlay, and it comes after the round of flushing that has the turn. That round ends with one commit for each batch of patches, one after the other.

**Fix.** None was built, since it was found too late to try one. The round could give way to a checkpoint between two batches. With the usual limits a batch has 1,024 keys, and the overlay must grow from 2 to 32 MiB during one round, unless the node is short of memory. It has not been seen there.

**Test.** `simulation.TestAFullOverlayDoesNotWaitForAFlushOnASlowOwner` shrinks those two limits, and is expected to fail. A create waits 16 s.
