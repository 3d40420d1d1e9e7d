# A killed child's lock stayed after a cut and a crash

**Found by** the tester of the clients, a model.

**How it showed.** A child held an `fcntl` lock through a descriptor that its parent also had. It was killed during a cut, and the serving process then crashed. The successor renewed the dead child's lock for as long as the parent kept the file open.

**Cause.** A close that is given up left its unlock to a goroutine, and no request was left to replay.

**Fix.** That unlock is a debt, as in L23, and so outlives the process.

**Test.** `fsclient.TestAnUnlockThatIsOwedOutlivesACrashAndComesFirst`, seen to fail when debts are not kept. The finder's case shows it on a mount.

**Cost.** None.
