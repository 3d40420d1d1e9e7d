# I36: an export over SMB lost each file's time

**Found by** the fixer of [I33](I33-a-transfer-overwrites-its-source.md), a model, with Samba 4.17 and the client of Linux 6.12.

**How it showed.** Each exported file had the time of the export, which the summary blamed on the target. Every repeat copied all of them again.

**Cause.** The export set a file's time while that was still open, and the close stamped it again.

**Fix.** It syncs and closes the file first, and now reports a close that fails. The same case then kept the times, and its repeat copied nothing.

**Test.** `transfer.TestATargetThatStampsAFileAsItIsClosedKeepsItsTime`, seen to fail without the fix.

**Cost.** None, by reasoning. A file's attributes now become durable with its name, at the export's end.
