# D38: `shoal rm` reported a failure after it had removed a hard link

**Found by** a recorded load on real processes, in one of three runs.

**How it showed.** A node's machine was destroyed during the command, which said that the file had been moved or removed meanwhile. The name was gone.

**Cause.** The record shows that the file had another link. By reading, the first run had finished, and its node died before it recorded that. The next run takes a missing name for success only if the inode has no link left.

**Fix.** A resumed run also succeeds if a file has neither its name nor its hidden one.

**Cost.** If a program renames the file just before the first run would have hidden it, and that run's node then fails, the command succeeds though the file has only moved.

**Test.** `trees.TestTheNextRunOfAFinishedRemovalOfAHardLinkSucceeds`, seen to fail without the fix.
