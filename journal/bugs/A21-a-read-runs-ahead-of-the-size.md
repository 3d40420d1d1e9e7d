# A read ran ahead of the size that its mount knew

**Found by** the tester who tried to break the fixes for data and mappings, a model.

**How it showed.** In two ways, with no fault. A job read another worker's fresh append, and its mapping then gave SIGBUS there within 15 appends, or `sendfile` gave nothing. And a job outside the mount's PID namespace read a fresh write and truncated it away: in 294 rounds of 2,710 the truncation did nothing.

**Cause.** A change shows before its size is announced. `stat` took the size in, and a direct read did not. The fix of [A5](A5-failed-write-truncates.md) leaves out an unseen truncation to the present size, and took the size under its lease for that.

**Fix.** A read that reaches past the known size asks for the size, and raises the kernel's, before it is answered. A truncation that may be a program's is left out only for a size that the owner has given during the call.

**Test.** `mount.TestAMappingReachesWhatAReadHasFound`, `mount.TestAnUnseenTruncationFollowsAWriteThatHasShown`.

**Cost.** One message for a read that races an append, and one or two for an unseen truncation.
