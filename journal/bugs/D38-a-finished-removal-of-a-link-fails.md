# D38: `shoal rm` reported a failure after it had removed a hard link

**Found by** a recorded load on real processes, in one of three runs.

**How it showed.** A node's machine was destroyed during the command, which said that the file had been moved or removed meanwhile. The name was gone.

**Cause.** The record shows that the file had another link. By reading, the first run had finished, and its node died before it recorded that. The next run takes a missing name for success only if the inode has no link left.

**Fix.** A run logs that it has hidden the target, before it removes the hidden name. A later run then looks only at that name.

**A first fix was wrong.** It let a resumed run succeed if a file had neither name. If a program renamed the file just before the first run would have hidden it, and that run's node then failed, the command succeeded though the file had only moved. A later run also removed a link that had been made again.

**Cost.** One more record for each `shoal rm`. A node of 0.5.0 neither writes nor keeps the note. If its run is the one that is cut short, the command can report the needless failure, but never a false success.

**Tests.** `trees.TestTheNextRunOfAFinishedRemovalOfAHardLinkSucceeds` and `TestTheNextRunOfARemovalFailsIfItsTargetHasOnlyMoved` were both seen to fail with the first fix.
