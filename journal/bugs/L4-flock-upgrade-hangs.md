# Two jobs that upgraded a shared `flock` hung for good

**Found by** the review of the code, a model.

**How it showed.** Each held a shared lock and waited for an exclusive one. On a local disk they take turns.

**Cause.** Linux gives the old `flock` up before it waits. Shoal kept it.

**Fix.** A wait for a `flock` first gives up what its file holds.

**Test.** `fsclient.TestTwoHoldersThatUpgradeASharedFlockTakeTurns`.

**Cost.** One more change for an upgrade that has to wait.
