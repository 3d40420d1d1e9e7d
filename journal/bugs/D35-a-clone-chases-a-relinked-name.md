# D35: a clone never settles beside a job that keeps linking old versions

**Found by** a tester, a model, on real processes. It came with the fix of [D31](D31-a-clone-splits-a-hard-link.md).

**How it showed.** A job pointed one name at one of 50 hard-linked files, 50 times a second. Clones of the shot failed after their last round.

**Cause.** Each round met a temporary name that had gone, and took the other name from its last file. Either might have been a link that had moved on, so it cost another round.

**Fix.** Neither does if the clone has every name that the file has now. If the file also has a name outside the source, that cannot be shown, and the clone can still fail as it does beside other endless renames.

**Cost.** From the code: a look-up for each name of such a file, in each round in which it has lost one.

**Test.** `trees.TestACloneEndsBesideAJobThatKeepsLinkingOldVersions`, seen to fail without the fix.
