# A lock whose call failed after a crash was held all the same

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** A cut lost a grant, the serving process crashed, and the job's time limit then ended the replayed call. The mount held the lock for as long as the file stayed open.

**Cause.** L23's debts were made when the caller left. A successor cannot make them, since it does not know what was held before.

**Fix.** The debts are recorded before each request for a lock is sent, and erased with its outcome. A successor thus first undoes a request that was under way, and the replay makes it afresh.

**Test.** `fsclient.TestALockWhoseCallFailsAfterACrashIsGivenBack`, seen to fail without the fix.

**Cost.** One record in shared memory for each request for a lock. A lock that was granted just before a crash is given up and asked for again.
