# H21: a dead SMB workstation keeps workers out for two hours

**Found by** a tester, a model, on real processes.

**How it showed.** Its lock was still held after 330 s, and Samba's first probe was 114 minutes away.

**Cause.** The settings left TCP's keepalive at the kernel's default.

**Fix.** `socket options` ends a silent connection after 45 s, also if it has unacknowledged data. The tester proposed 10 s, as for a mount. But each reconnect risks [H14](H14-an-smb-descriptor-changes-its-file.md) and [H20](H20-an-smb-lock-is-lost-in-silence.md), and a wait is the smaller harm.

**Cost.** A workstation that is cut off or asleep for 45 s loses its locks and handles.

**Test.** `packaging.TestSambaSoonProbesASilentWorkstation` reads the socket's timer.
