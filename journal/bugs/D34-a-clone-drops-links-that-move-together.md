# D34: a clone lacks hard links that have all moved behind its walk

**Found by** a tester, a model, on real processes.

**How it showed.** Ten frames were links of one file, and each was renamed once during the walk. The clone succeeded with one of them.

**Cause.** The fix of [D31](D31-a-clone-splits-a-hard-link.md) knew of a file's links only once the walk had copied one.

**Fix.** The catch-up goes by the file's own count of links.

**Cost.** None.

**Test.** `trees.TestACloneHasHardLinksThatAllMovedBehindItsWalk`, seen to fail without the fix.
