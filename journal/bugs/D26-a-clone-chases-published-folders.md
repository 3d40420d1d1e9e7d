# D26: a clone fails while jobs keep moving folders into its source

It came with the fix of [D4](D4-a-clone-lacks-a-renamed-folder.md).

**Found by** a tester, a model, on real processes.

**How it shows.** Four jobs filled folders elsewhere and renamed them into a shot, about 40 a second. All three clones of that shot failed cleanly. Those of 0.4.0 succeeded.

**Cause.** An arrival does not say where it came from. So each older folder may have come from an unlisted part of the source, and costs another round, which meets the next one.

**Fix.** A round that lacks nothing but the files of older folders has met every folder that was in the source when it began. Any other has come from outside since, and counts as a new one.
The first idea was that an arrival should name the folder that it has left. That was dropped on paper, since that folder may itself have left the source, or be gone.

A folder that is older than its owner's memory still cost a round each. So the owner now says for how long it has lost no subfolder, and had no arrival that is forgotten. That need only cover the catch-up.

The work also showed a hole in D4's fix. A subfolder that had long ago been made in an arriving folder passed for new, so a file that left it in time was missing from a clone that succeeded.

**Cost.** From the code: a set of the folders in the runner, and up to 2,048 positions for each shard in an owner's memory.

**Tests.** In `trees`: `TestACloneEndsBesideAStreamOfPublishedFolders`, `TestACloneEndsBesideAStreamOfFoldersThatNoOwnerRemembers` and `TestACloneHasAFileThatLeavesASubfolderOfOneThatHasDodgedIt`.
