# D26: a clone fails while jobs keep moving folders into its source

**Open.** It came with the fix of [D4](D4-a-clone-lacks-a-renamed-folder.md).

**Found by** a tester, a model, on real processes.

**How it shows.** Four jobs filled folders elsewhere and renamed them into a shot, about 40 a second. All three clones of that shot failed cleanly. Those of 0.4.0 succeeded.

**Cause.** An arrival does not say where it came from. So each older folder may have come from an unlisted part of the source, and costs another round, which meets the next one.

**Fix.** None has been tried. An arrival could name the folder that it has left. One that has come from outside the source holds nothing that the clone owes.

**Test.** `trees.TestACloneEndsBesideAStreamOfPublishedFolders`, which is marked.
