# U16: a failover stalled the writers of executable files for 6 s

**Found by** a tester, a model, on real processes. No release has it.

**How it showed.** Jobs opened and appended to logs of mode 0755 that nobody had ever run. When a node was killed, they waited for 6 s, against 2.9 s with mode 0644. Service must resume within 4 s.

**Cause.** To protect [running programs](U6-running-program-can-be-overwritten.md), a new owner made each open for writing of an older executable file wait for one lease.

**Fix.** The wait is undone. A descriptor that was already open never waited, so to exempt it would have mended nothing. A new owner cannot tell a program that runs from one that does not, since starts are not logged. A shorter wait would be a guess, and would use up what is left of the 4 s.

**Cost.** Just after a failover a writer can again overwrite a program that runs on another worker. That is listed under U6.

**Test.** `fsclient.TestTheWriterOfAnExecutableFileGoesOnWithinFourSecondsOfANodesDeath` was seen to fail with the wait.
