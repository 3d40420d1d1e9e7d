# H20: a lock over SMB is lost at a reconnect, and its holder is not told

**Found by** the model that first tried the gateways. It was listed as part of X67.

**How it showed.** Samba's process for a Linux workstation was killed. A worker then took that workstation's lock and wrote. The workstation's next write succeeded, and undid the worker's.

**Cause.** The lock ends with the process. Linux opens the file again, and carries on.

**It is not fixed.** The mount cannot tell the new connection's write from that of a client which never had a lock. Samba 4.17 and 4.25 refuse `persistenthandles` with the packaged settings. By `smbd/durable.c`, a handle with a lock is durable only with `posix locking = no`, under which no lock binds a worker.

With persistent handles forced on, as for [H14](H14-an-smb-descriptor-changes-its-file.md), the lock bound a worker again once the client had reconnected. But it ends with Samba's process. With Samba 4.25.4 on ext4 and Linux 6.12, a waiting rival got the lock in that gap and wrote, and the client's next write undid that with no error.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports. A default that refused locks over SMB would stop every program that uses them, and was not built.

Refusing the first reopening failed as it did for H14. One write returned 0, the next gave EIO, and the third undid the worker's.

**Test.** `packaging.TestALockOverSMBEndsUnreportedAtAReconnect`. It pins this, and needs Linux's clients, so CI skips it.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Samba over ext4 did the same.
