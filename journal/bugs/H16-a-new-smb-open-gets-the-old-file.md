# H16: a new open over SMB gets the replaced file

**Found by** the model that first tried the gateways. It was listed as part of X17.

**How it showed.** While one descriptor had the old texture open, a new open on that Linux workstation read the old bytes. A share of ext4 did the same.

**Cause.** The client reuses the handle that it has for that path. `cifs_open` does so whenever the flags are equal, whatever the mount's options, and sends no open that a gateway could refuse.

**It is not fixed.** The mount options `nolease` with `closetimeo=0`, `resilienthandles` and `posix` changed nothing, with Samba 4.17 where it accepts them, and with 4.25. Nor did `noserverino`, `nohandlecache`, `nosharesock` or `forcemandatorylock`, with 4.25.

The mount could fail every read of a replaced file through Samba. That was not built, since it would break each program that has the old texture open, on Windows too. Nor does the new open differ from those for the gateway, which sees only reads on one handle.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports.

**Test.** `packaging.TestANewOpenOverSMBGetsAReplacedFileThatIsStillOpen`. It pins this, and needs Linux's clients, so CI skips it.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Samba over ext4 did the same.
