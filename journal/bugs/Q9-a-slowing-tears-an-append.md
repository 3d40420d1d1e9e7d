# Q9: a slowing tears a long append, and holds up other users

**Found by** a tester, a model.

**How it showed.** Under a limit of 1 MiB a second, an append of 8 MiB landed as 6 and 2, with another worker's bytes between. That worker waited 4.7 s. A user who shared a log with a slowed one became as slow.

**Cause.** The mount delayed each write outright. The kernel holds the file's lock meanwhile, and a long append also has the write lease, which it must give up 3 s after a recall.

**Fix.** A write is delayed only until another user of the mount wants the file, or its lease is recalled. Delaying only a call's first piece was passed over, since a job that writes in long calls would then not be slowed at all. A second tester, a model, showed that a user who already had the file open still waited 12 s, since a wait for the file's lock sends no request. So another user's descriptor for writing now counts too.

**Cost.** A slowed job is not slowed in a file that others are using.

**Test.** `mount.TestASlowedAppendStaysWholeAndHoldsUpNoOtherWorker`, `TestASlowedWriterHoldsUpNobodyInItsFile` and `TestASlowedWriterIsNotDelayedInAFileThatAnotherUserHasOpen`.
