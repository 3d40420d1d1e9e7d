# K24: a killed job lingers for each file that it has locked

**Open.**

**Found by** the tester of the last fixes, a model, while trying the fix of O66.

**How it showed.** An idle job held `fcntl` locks, every node was killed, and 5 s later the job got SIGKILL.

| Seconds until the job had gone, with so many files | 1 | 2 | 4 | 20 |
| --- | --- | --- | --- | --- |
| `fcntl` locks | 6.3 | 12.6 | 25.1 | over 120 |
| idle SQLite databases with a WAL | 12.5 | 25.0 | 50.1 | over 120 |
| no lock, one unsaved store in each file, and a handled SIGTERM first | 9.2 | 19.4 | 40.1 | over 120 |
| `flock` | 0.1 | 0.1 | 0.1 | 0.1 |

Commit `3997d76`, before the fixes of O49 and O66, gave the same times for the locks and the stores. Nothing was lost.

**Cause,** from reading the code. The kernel closes an exiting process's files one after another. Each FLUSH sends an unlock, and a change that has been sent is waited for until it can no longer land, which takes 6.2 s. The case of the stores was not traced.

**Fix.** None was tried. An exiting process could leave its unlocks to `UnlockLater` at once. But the next job on that worker must then find them done, and two late changes to closes and locks, those behind O66 and L39, had just caused new bugs. There was no time left to have a third one tested.

**Test.** `mount.TestAJobThatHoldsLocksCanBeKilledDuringACut`, marked as expected to fail.
