# H9: an exclusive SMB lock on a read-only handle has two holders

**Found by** a tester, a model, on real processes.

**How it showed.** Clients of two gateways both got the lock, and a worker got a shared one.

**Cause.** `fcntl` refuses an exclusive lock on a read-only descriptor, so `map_posix_lock_type` asks for a shared one.

**It is not fixed.** The mount gets the same call as for a shared lock. These attempts were made with Samba 4.25.4.

| attempt | outcome |
| --- | --- |
| A setting | The function consults none. By `smbd/open.c`, a handle may write only if its client has asked for that. Process locks do not help. |
| The mount makes Samba's shared lock on a read-only handle exclusive | Built, and the test passed. But one workstation's shared lock then refused a worker's shared `flock`, a shared lock through a second gateway, and even a plain read there. Readers of one cache are far more common, so we took it out. |
| The mount reads Samba's log | With `log level = 0 locking:10`, Samba wrote one line for the exclusive lock and none for a shared one. It also wrote 4.0 kB for each open and close, and 1.7 kB for each read. We did not build a lock on the text of a debugging log, which any change of that level would silently end. |
| A newer release | 4.22 and 4.25 do the same. |
| A default that refuses locks on read-only handles | Reasoned. It would refuse the same readers as the second row, and on one gateway too. |

**Test.** `packaging.TestAnExclusiveLockOnAReadOnlyHandleCountsAsShared` pins that.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Samba over ext4 asked for a shared lock too.
