# A harmless signal during a downgrade in a cut fenced the file

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** A job turned its exclusive `flock` into a shared one as a cut of 7.5 s began, and got SIGCHLD. A waiting reader came in. The job's reads then gave EIO.

**Cause.** L23 undid the downgrade for a caller that had left, and the exclusive lock could not be had back.

**Fix.** A request that asks for nothing which its owner lacks goes on, as an unlock does, and succeeds if its caller leaves.

**Test.** `fsclient.TestADowngradeThatIsInterruptedInACutSucceeds`, seen to fail without the fix.

**Cost.** None.
