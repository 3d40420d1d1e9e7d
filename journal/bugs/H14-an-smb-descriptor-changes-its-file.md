# H14: after a reconnect, an SMB descriptor writes into the file that has replaced its own

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** A worker replaced a file that a workstation was writing, and Samba restarted. The next write landed in the worker's file.

**Cause.** Linux opens the name again, and does not check that it is the same file before it writes (`cifs_reopen_file`).

**It is not fixed.** The gateway sees an ordinary open and write. The mount options `nolease` with `closetimeo=0`, `resilienthandles` and `posix` changed nothing, with Samba 4.17 where it accepts them, and with 4.25. Both releases refuse `persistenthandles` with the packaged settings.

Samba 4.25 can be made to offer persistent handles all the same, with `persistent handles = yes` and `smb3 share cap:CONTINUOUS AVAILABILITY = yes`. Linux then mounted with `persistenthandles`, and its write still landed in the worker's file.
No default can refuse just this use, since the reopening looks like any other open.

The mount could refuse the first open of such a name after one of Samba's processes has died. We tried that by taking the name away for one write, with Linux 6.12 and Samba 4.25.4. That write returned 0, the next gave EIO, and the third landed in the worker's file.
The client tries again for as long as the descriptor lives, and never says that it has closed it. So a refusal would have to shut that workstation out of the name for good.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports.

**Test.** `packaging.TestADescriptorFollowsItsNameWhenSMBReconnects`. It pins this, and needs Linux's clients, so CI skips it.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Samba over ext4 did the same, since Linux reopens by name.
