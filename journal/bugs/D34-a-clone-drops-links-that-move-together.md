# D34: a clone lacks hard links that have all moved behind its walk

**Found by** a tester, a model, on real processes.

**How it showed.** Ten frames were links of one file, and each was renamed once during the walk. The clone succeeded with one of them. A file that the walk had passed with one name, and that gained another further on, became two files.

**Cause.** The fix of [D31](D31-a-clone-splits-a-hard-link.md) knew of a file's links only once the walk had copied one.

**Fix.** The catch-up goes by the file's own count of links. At the end, such an earlier copy gives way to a link if its name has stayed.
At first that put later bytes into a folder that had since been closed or moved, as a tester showed. The folders above the name are now checked again (`TestAGainedLinkBringsNoLaterBytesIntoAFolderThatWasClosedOrMoved`). If one has moved, the earlier copy stays apart.
Another tester showed that this check made a clone drop a name that had never changed, once its folder had changed hands and the file's other name had moved on. A name that may have stayed now fails the clone (`TestACloneDropsNoLinkWhoseFolderChangesHands`, seen to fail without that).

**Cost.** From the code: one pass over the names in the runner's memory, and a listing of each folder that has such a copy.

**Tests.** `trees.TestACloneHasHardLinksThatAllMovedBehindItsWalk` and `TestACloneKeepsALinkThatAFileGainsAheadOfItsWalk`, seen to fail without their fixes.
