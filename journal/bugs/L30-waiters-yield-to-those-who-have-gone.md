# Waiters with a time limit almost never got a lock that was free

**Found by** the tester of the clients, a model.

**How it showed.** 16 jobs ran `flock -w 3` in a loop. 40 s after the holder had ended, 13 had not had the lock, though `flock -n` found it free.

**Cause.** L28's fix. A waiter that had given up kept its place for a second, and the next yielded to it. With equal limits and arrivals under a second apart, the next always gave up within that second, and became the next to be yielded to. L28's entry put the cost at 2 s, since we thought of one waiter and not of a chain.

**Fix.** An interrupted waiter keeps its rank for a second, but nobody yields to it or sleeps behind it while it is away.

**Test.** `fsclient.TestWaitersWithATimeLimitGetALockThatHasComeFree`, in which all 16 starved before the fix. L28's test still passes.

**Cost.** A waiter misses a turn if the lock comes free in the very round trip of its interruption.
