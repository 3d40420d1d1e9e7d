# A lock whose call had failed with EINTR was held all the same

**Found by** the tester of the clients, a model.

**How it showed.** A job asked for a lock with a time limit, and a cut lost the grant. The call failed after 7.2 s. After the cut its mount held and renewed the lock, and nobody else got it while the file stayed open.

**Cause.** A caller may leave 6.2 s after it has given up, while the client goes on to learn the outcome. Nothing gave the lock back if that was a grant.

**Fix.** A caller that leaves like this leaves debts: the changes that put its range back as it was, which are right whether or not the lock was granted. They are kept in the ledger, and paid before any later request for that file's locks. If a lock that was weakened cannot be had back, its file is fenced.

**Test.** `fsclient.TestALockWhoseCallFailedIsGivenBack`, with and without a crash, seen to fail without the fix.

**Cost.** The mirror keeps each lock's type.

**Passed over.** Paying a debt from a goroutine alone. A program that asks again at once could win the turn, and the late unlock would then free a lock that it holds.

**What a tester then read** (a model). The debt that undoes an upgrade could be queued behind another thread's close, and so take the lock again. It now goes first. `TestUndoingAnUpgradeTakesNoLockThatACloseHasGivenUp` failed before. L27 and L29 came from this fix too.
