# Two jobs that polled to upgrade a shared `flock` never got it

**Found by** the tester of the mount, a model.

**How it showed.** Each held a shared lock, and kept trying `LOCK_EX|LOCK_NB`. On a local disk both get their turn.

**Cause.** Linux gives the old `flock` up before it looks for conflicts (`flock_lock_inode` in `fs/locks.c`). The fix of [L4](L4-flock-upgrade-hangs.md) did so only for a call that waits.

**Fix.** Any `flock` that is refused gives up what its file holds.

**Test.** `fsclient.TestARefusedUpgradeGivesASharedFlockUp`, seen to fail without the fix.

**Cost.** One more change for a refused upgrade. A program that went on under its shared lock after that now has none, as on a local disk.
