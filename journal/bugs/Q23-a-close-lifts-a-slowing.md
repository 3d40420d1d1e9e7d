# Q23: a slowed job's own close lifts its slowing

**Found by** a tester, a model, on real processes.

**How it showed.** At 10 calls a second, a lone user's `rm dir/*` made 149 removals a second.

**Cause.** The kernel's release of a file or a folder does not name its user. So it passed for root's request, which shields that node for 2 s.

**Fix.** A release shields nothing. From the code, that has no cost.

**Test.** `mount.TestASlowedUserIsSlowedInEachFolderThatItHasListed`.
