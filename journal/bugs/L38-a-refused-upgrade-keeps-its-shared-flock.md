# Two jobs that poll to upgrade a shared `flock` never get it (open)

**Found by** the tester of the mount, a model.

**How it showed.** Each held a shared lock, and kept trying `LOCK_EX|LOCK_NB`. On a local disk both get their turn.

**Cause.** Linux gives the old `flock` up before it looks for conflicts (`flock_lock_inode` in `fs/locks.c`). The fix of [L4](L4-flock-upgrade-hangs.md) did so only for a call that waits.

**Fix.** None. One was built and undone: any refused `flock` gave up what its file held. That [lost updates](L39-a-granted-upgrade-had-let-a-writer-in.md).

**Passed over.** Giving it up only after the last refusal. If the serving process crashes just then, the replayed call can be granted, with the same loss. And it could drop what another thread has just been granted ([L13](L13-a-waiting-flock-drops-another-threads-lock.md)).

Noting the refusal in the request's record would meet both objections. It was not built, because the reference of 0.4.0 promises that the shared lock stays. A job that follows it would go on reading with no lock and no error.

**Test.** `fsclient.TestARefusedUpgradeGivesASharedFlockUp` is expected to fail.
