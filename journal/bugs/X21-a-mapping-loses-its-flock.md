# X21: a mapping lost its `flock` when its descriptor was closed

**Found by** the author of [backing files](../mappings.md), a model, as a limit of that design.

**How it showed.** A job locked a file, mapped it and closed it, and another worker got the lock. Either unseen callers had opened the file at the same moment, or the serving process had crashed in the open.

**Cause.** The mount matches a backing file to its open by the caller's thread. Unseen callers all have the id zero, and the match was only in memory.

**Fix.** Unseen opens of one file take turns from their replies until their backing files are open. Each open that is in that state is in the ledger (`frontend/mount/openings.go`).
An open that an earlier release answers just before an upgrade has no such record, and still gets two handles.

**Cost.** Each open that can read adds and deletes a record in shared memory. Unseen opens of one file wait for one another's round trip through the kernel. Neither was timed.

**Tests.** `mount.TestTheMappingsOfUnseenOpensAtOneMomentKeepTheirLocks` and `TestAMappingKeepsItsLockAfterACrashInItsOpen`, both seen to fail without the fix.
