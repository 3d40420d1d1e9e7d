# H11: an append through a gateway overwrites a worker's

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** A worker and a workstation appended to one log. 17% of the worker's lines were lost over NFS, and 23% over SMB.

**Cause.** Both clients send an append as a write at the size that they last saw. NFS has no append at all.

**It is open.** The mount gets the same call as for an overwrite, so it cannot refuse one. With `noalignwrite`, appends over NFS that take turns are right, and only a race is left. Over SMB it takes no race. The mount options `nolease` with `closetimeo=0`, `resilienthandles` and `posix` changed nothing, with Samba 4.17 where it accepts them, and with 4.25.

A trace of Samba 4.25 confirms that no fix is possible at the gateway. With and without `O_APPEND` at the client, Samba made the same `openat` and the same `pwrite64` at offset 1. By `smbd/open.c` it would append for a client that asked for the right to append alone, which Linux 6.12 does not do.
A default that refused this use would have to refuse every overwrite.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports.

**Test.** `packaging.TestAppendsThroughAGatewayKeepAWorkers`. It is marked, and needs Linux's clients, so CI skips it.
