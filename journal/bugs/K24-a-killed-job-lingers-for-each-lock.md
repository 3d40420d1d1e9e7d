# K24: a killed job lingers for each file that it has locked

**Open** only for unsaved stores, which need `--writable-mappings`.

**Found by** the tester of the last fixes, a model, while trying the fix of O66.

**How it showed.** An idle job held `fcntl` locks, every node was killed, and 5 s later the job got SIGKILL.

| Seconds until the job had gone, with so many files | 1 | 2 | 4 | 20 |
| --- | --- | --- | --- | --- |
| `fcntl` locks | 6.3 | 12.6 | 25.1 | over 120 |
| idle SQLite databases with a WAL | 12.5 | 25.0 | 50.1 | over 120 |
| no lock, one unsaved store in each file, and a handled SIGTERM first | 9.2 | 19.4 | 40.1 | over 120 |
| `flock` | 0.1 | 0.1 | 0.1 | 0.1 |

Commit `3997d76`, before the fixes of O49 and O66, gave the same times for the locks and the stores. Nothing was lost.

**Cause,** from reading the code. The kernel closes an exiting process's files one after another. Each FLUSH sends an unlock, and a change that has been sent is waited for until it can no longer land, which takes 6.2 s.

**Fix.** Once a file's lease has lapsed, the close of an exit leaves its unlock as a debt and does not wait. A client pays its debts before it answers an owner's check of its closes, so nobody is refused for such a lock.
A job that is killed before the lapse still waits once.

**Cost.** A refused lock may wait for the holder's debts on that shard. That is reasoned.

**What is left.** Each close waits up to 5 s for its file's stores, and a process that is exiting takes no signal. Leaving that wait out was passed over: the next job would then start in a short cut, break the lease, and lose the stores.

**Tests.** `mount.TestAJobThatHoldsLocksCanBeKilledDuringACut` and `fsclient.TestNobodyIsRefusedForALockWhoseUnlockWasLeftForLater`, both seen to fail without the fix.
`mount.TestAJobWithUnsavedStoresCanBeKilledAsItExitsDuringACut` is marked as expected to fail.
