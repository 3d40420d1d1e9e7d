# A slow bucket let a rival break a sound holder's lock

**Found by** the review of the code, a model.

**How it showed.** After a failover into a slow bucket, a rival's request overtook the holder's renewals and took the lock.

**Cause.** As in [M4](M4-paused-nodes-drop-stores.md): a renewal counted only once the locks had been read.

**Fix.** A client counts as heard from the arrival of its renewal until the answer.

**Test.** `simulation.TestAHolderWhoseRenewalWaitsForTheBucketKeepsItsLock`.

**Cost.** None.
