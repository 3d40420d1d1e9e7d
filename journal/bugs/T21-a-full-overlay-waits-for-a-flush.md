# Changes to a shard with a full overlay wait for a whole round of flushing

**Found by** the simulator, in seed 3001660, once in 3,000 seeds.

**How it showed.** A create waited 10.4 s while the owner's link took up to 400 ms. The seed had shrunk a full overlay to 12 KB, and a batch of background work to three keys. In three repeats changes waited for the overlay for up to 6.8 s, as long as the flush under way took.

**Cause.** Only a checkpoint empties the overlay, and it comes after the round of flushing that has the turn. That round ends with one commit for each batch of patches, one after the other.

**Fix.** A full overlay is checkpointed beside the round. [Changes that wait for a checkpoint](../full-overlays.md) has the other causes of such stalls.

**Test.** `simulation.TestAFullOverlayDoesNotWaitForAFlushOnASlowOwner` shrinks those two limits. A create waited 16 s before the fix.
