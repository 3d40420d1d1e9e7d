# H3: a shared lock through Samba ends when another handle closes

**Found by** a tester, a model, on real processes.

**How it showed.** Two programs of one workstation locked a range. The first closed the file, and a worker got an exclusive lock. Samba 4.22 and 4.25 do the same.

**Cause.** Samba takes the range only once for a connection, with a lock that belongs to the first open file.

**Fix.** `smbd force process locks = yes`. The lock then belongs to the connection's process.

**Cost.** None was seen.

**Test.** `packaging.TestASharedLockThroughSambaLastsAsLongAsAnyHolder`.
