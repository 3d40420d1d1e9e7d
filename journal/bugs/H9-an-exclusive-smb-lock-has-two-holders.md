# H9: an exclusive SMB lock on a read-only handle has two holders

**Found by** a tester, a model, on real processes.

**How it showed.** Clients of two gateways both got the lock, and a worker got a shared one.

**Cause.** `fcntl` refuses an exclusive lock on a read-only descriptor, so `map_posix_lock_type` asks for a shared one.

**It is open.** Samba 4.22 and 4.25 do the same, and process locks do not help. The mount gets the same call as for a shared lock. To make each of those exclusive would stop two readers of one cache, which is far more common. So would a default that refused locks on read-only handles. The function consults no setting.

**Test.** `packaging.TestAnExclusiveLockOnAReadOnlyHandleBindsAWorker` is marked.
