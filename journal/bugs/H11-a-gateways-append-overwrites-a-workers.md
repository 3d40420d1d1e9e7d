# H11: an append through a gateway overwrites a worker's

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** A worker and a workstation appended to one log. 17% of the worker's lines were lost over NFS, and 23% over SMB.

**Cause.** Both clients send an append as a write at the size that they last saw. NFS has no append at all.

**It is not fixed.** The mount gets the same call as for an overwrite. With `noalignwrite`, appends over NFS that take turns are right, and only a race is left. Over SMB it takes no race. The mount options `nolease` with `closetimeo=0`, `resilienthandles` and `posix` changed nothing, with Samba 4.17 where it accepts them, and with 4.25.

A trace of Samba 4.25 showed no sign of an append. With and without `O_APPEND` at the client, Samba made the same `openat` and the same `pwrite64` at offset 1. By `smbd/open.c` it would append for a client that asked for the right to append alone, which Linux 6.12 does not do.

**A mount that refuses it was built, and taken out.** It watched each of a gateway's handles until that read or locked. A write beyond what the file held at the open, and beyond the handle's own writes, was made only at the file's end, or onto zeros or the same bytes. Any other got EIO.
We tried that with the clients of Linux 6.12, Samba 4.25.4 and Ganesha 4.3, while a worker appended 400 lines.

| the workstation | SMB | NFS |
| --- | --- | --- |
| only appends | No line was lost, but 678 of its 680 writes failed or wrote nothing. | No line was lost, but 196 of its 284 writes failed. |
| reads once, and then appends | All 400 of the worker's lines were lost. | 157 were lost. |
| rewrites a file in place, after a worker has made that longer | The second write was refused, which left half of each version. | The same. |

So it tore a file that is whole today, and still lost lines. To watch a handle that reads or locks would refuse a database's writes too. Linux's SMB client also reported each first refusal as a write of no bytes, and no error.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports.

**Test.** `packaging.TestAnAppendOverSMBOverwritesAWorkers`. It pins this, and needs Linux's clients, so CI skips it.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. With Samba 4.17 or the kernel's NFS server over ext4, 198 of 200 lines were lost over SMB, and 58 over NFS.
