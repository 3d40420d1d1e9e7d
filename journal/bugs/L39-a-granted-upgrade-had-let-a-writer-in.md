# A granted upgrade of a `flock` had let another writer in

**Found by** a tester of the fixes, a model. No release had this.

**How it showed.** Jobs took a shared lock, read a counter, and wrote it only if `LOCK_EX|LOCK_NB` was granted. 38 of 216 increments were lost, with no fault.

**Cause.** The fix of [L38](L38-a-refused-upgrade-keeps-its-shared-flock.md) gave the shared lock up at a refusal. But a call that does not wait tries again if the lock in its way has gone, so it could succeed after a rival had had the file.

**Fix.** That fix was undone.

**Test.** `fsclient.TestAGrantedUpgradeHasLetNoRivalIn`, seen to fail before. The finder's script passes.

**Cost.** L38 is open again.
