# A downgrade that failed with EINTR across a restart was made all the same

**Found by** the tester of the clients, a model.

**How it showed.** A job turned its exclusive lock into a shared one, its time limit ran out, and its mount was restarted. The call gave EINTR. Another worker then got a shared lock while the job wrote as the exclusive holder. A fuzzer met this 20 times in 40 restarts.

**Cause.** L27 and L29 together. A downgrade's debt is the downgrade itself, so the successor made it. The replayed call was interrupted before it had its turn, and so before it knew that it only weakened a lock.

**Fix.** An interrupted request for a shared lock succeeds if its owner holds all of the range shared, or will once the debts are paid.

**Test.** `fsclient.TestADowngradeThatIsInterruptedAfterACrashSucceeds`, which failed before.

**Cost.** None.

**The same elsewhere.** The fuzzer also saw a lock stay for up to a second after its replayed call had failed, 42 times in 100 s of restarts, since the successor was still undoing it. A request now waits for the file's debts before it fails, for 6.2 s at most. `TestALockWhoseCallFailsAfterACrashIsFreeAtOnce` fails without that.
