# H4: Samba shows an old time while a client has the file open

**Found by** a tester, a model, on real processes.

**How it showed.** 12 s after a worker's write, a listing and a new open still gave the old modification time.

**Cause.** Samba 4.17 and 4.22 answer with the time that they noted at the first open, whatever the mount says.

**Fix.** The manual requires Samba 4.25, which gives the right time in both. `smbd search ask sharemode = no` cures the listings of older releases.

**It stays for their handles.** `smbd getinfo ask sharemode = no` made 4.17 report 1970, since `smb2_getinfo.c` then takes a zero for a time. 4.22 has the same lines.

**Cost.** A gateway needs Debian 13 and its backports.

**Test.** `packaging.TestSambaListsTheNewTimeOfAnOpenFile`, and `TestOnlyANewSambaGivesAHandleTheNewTimeOfAnOpenFile`, which pins the old time for an older Samba.

**[The ruling](../open-bugs.md).** Samba 4.17 did the same over ext4, and the manual requires 4.25. So this is no longer listed.
