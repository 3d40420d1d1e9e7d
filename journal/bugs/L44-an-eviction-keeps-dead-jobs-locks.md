# L44: a dead job's locks came back when an eviction was undone

**Found by** a tester, a model, in a recorded load on real processes. 0.4.0 has it too.

**How it showed.** An operator evicted a worker, killed its job and undid the eviction. The job's locks then bound every worker until a remount.

**Cause.** The nodes refused the unlock, and the client dropped that error as if nobody were left to tell. It still counted the lock as held, and renewed it once it was back.

**Fix.** A refused unlock stays a debt. Each round of renewals pays the debts, and gives up the locks of closed files. The same mistake is [F43](F43-an-eviction-leaves-a-short-file-unmarked.md).

**Cost.** From the code: one more walk of the table of locks every 2 s. Such a lock can outlast the eviction by that long.

**Test.** `fsclient.TestALockThatEndsInAnEvictionIsFreeAfterIt`, seen to fail without the fix. The finder's script passes.
