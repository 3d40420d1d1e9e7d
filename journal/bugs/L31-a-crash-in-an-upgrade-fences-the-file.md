# A crash of the serving process during an upgrade of a `flock` gave EIO

**Found by** the tester of the clients, a model.

**How it showed.** Two jobs held a shared `flock`, and both asked for the exclusive one. One's serving process crashed while it gave up the shared lock in order to wait. Its `flock` and all later reads gave EIO.

**Cause.** L29's fix. The debt that puts the shared lock back stood until that unlock had ended. The successor tried to pay it, found the rival there, and took the lock for lost.

**Fix.** The debt is erased before the unlock, since from then on the shared lock is rightly gone.

**Test.** `fsclient.TestACrashInAnUpgradeLosesNoLock`, seen to fail without the fix. Its first form swept the time of the crash, and failed for a wrong reason: each simulated successor has another machine's clock, from which tickets are numbered.

**Cost.** None.

**Left.** A shared `fcntl` lock over a range that its owner holds only in part, and exclusively, has the same end if a crash and a rival both come between its grant and the reply. The undoing of the downgraded part then fails. `TestACrashInAPartialDowngradeLosesNoLock` is expected to fail. The successor could let such a request stand, but must still fence for a caller that was told EINTR, and a debt does not say which it is. Three fixes of this code in a row have each made a bug, and the error is the safe answer, so that was not built.

The same tester then showed it on real mounts with a planned restart, with slow journals to widen the moment. Taking the free bytes first, as a request of their own, was passed over: a replay that is interrupted would leave them locked.

**A second design, built and not kept.** The successor left the debts that restore an exclusive range unpaid, and a shared request of the same owner that covered them took them as its own. The marked test and the client's other tests of locks passed. But by reading it gives two wrong answers in place of the error. A caller that was told EINTR, has gone on under its exclusive range and then asks again leaves the very same debts and request, so the loss of that range would be hidden. And if no request comes, the range stays shared while its holder takes it for exclusive. To tell these apart a debt must name its request, which changes what one release leaves to the next.
