# H16: a new open over SMB gets the replaced file

**Found by** the model that first tried the gateways. It was listed as part of X17.

**How it showed.** While one descriptor had the old texture open, a new open on that Linux workstation read the old bytes. A share of ext4 did the same.

**Cause.** The client reuses the handle that it has for that path. This is inferred: a client that opens anew gets the new file.

**It is open.** The mount options `nolease` with `closetimeo=0`, `resilienthandles` and `posix` changed nothing, with Samba 4.17 where it accepts them, and with 4.25.

**Test.** `packaging.TestANewOpenOverSMBSeesARepublishedFileThatIsStillOpen`. It is marked, and needs Linux's clients, so CI skips it.
