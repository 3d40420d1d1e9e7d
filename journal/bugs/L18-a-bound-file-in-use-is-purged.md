# A replaced file that short jobs used through a bind mount was purged

**Found by** the tester of the clients, a model.

**How it showed.** A file was bound into a container, and another worker replaced it. Short jobs went on storing to it under a lock. After 130 s they got ESTALE.

**Cause.** L6's sweep holds a file only once its count of look-ups has stood still. The mount's own calls on a file raise that count too, here at each unlock, and no open lasted long enough to be reported.

**Fix.** The sweep counts only look-ups by a name, which a removed file cannot have.

**Test.** `mount.TestAHeldFileThatShortJobsUseOutlivesItsName`, seen to fail without the fix.

**Cost.** Eight bytes for each inode that the kernel knows.
