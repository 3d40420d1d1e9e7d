# D4: a clone succeeds without a folder that was renamed, or with half of a removed one

**Found by** a tester, a model, on real processes.

**How it showed.** A subfolder was renamed within a shot of 5,000 files, and the clone had it under neither name. Beside `shoal rm` of the show above it, a shot's clone had 2,136 of 3,000 frames. Both exited with 0.

**Cause.** The job checked only that each folder which it had listed was still in its own parent. It never saw what moved from an unlisted part to a listed one, files included, nor the removal of a folder further up.

**Fix.** After its walk, the job asks each folder's owner what has arrived there, and copies what it lacks. The same answer shows whether a removal has condemned the folder. [Jobs beside renames](../jobs-beside-renames.md) has the designs. That stores nothing, so before the upgrade is finalized the job asks every node whether it has the method, and uses it if all have (`trees.TestACloneHasWhatMovedBehindItsWalkAtThePreviousLevel`).

**Cost.** From the code: the question replaces a look-up, so a tree at rest takes one more round trip in all. The runner keeps a hash and a number for each name, and the attributes of each folder, until the end.
Each owner keeps up to 2,048 names for each shard in memory.

**Test.** `trees.TestACloneHasAllThatKeepsMovingInItsSource`, `trees.TestACloneHasNoPartOfATreeThatIsBeingRemoved` and `jobs.TestSeeds`.
