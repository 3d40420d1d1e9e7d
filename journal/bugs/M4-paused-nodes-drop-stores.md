# A pause of the nodes dropped a sound mount's stores

**Found by** the review of the code, a model.

**How it showed.** 16 jobs of 48 lost stores in five pauses. A renewal that waited for the bucket did the same.

**Cause.** The owner counted its own deafness as the holder's silence. It noticed a pause only at its next tick, which a waiting recall could beat, and a renewal counted only once its inode had been read.

**Fix.** Each judgment of silence first checks for a missed tick. A client counts as heard while a renewal of its is inside.

**What failed first.** An owner counted as deaf until its first tick, which made a write wait half a second too long.

**Test.** `simulation.TestAHolderWhoseRenewalWaitsForTheBucketKeepsItsStores`, `simulation.TestAPausedOwnerCountsNoSilence`.

**Cost.** None.
