# A worker that lost large packets blocked a file for everyone

**Found by** the review of the code, a model.

**How it showed.** Reads on a sound worker waited for as long as the other's link was broken.

**Cause.** Its renewals got through and its write-back did not, and a write-back under way counted as progress.

**Fix.** Only an answer counts: to a write-back, or to any large write of that client, since on a thin link they queue. So does a renewal that was slow, or that says that write-backs are waiting at the node, as for a full journal.

**Test.** `simulation.TestAHolderThatLosesLargePacketsLapses`.

**Cost.** The reader waits about 7 s, and the worker's stores are lost with an error. So are those of a worker whose link carries no write in 4 s.
