# I26: `--delete` empties a folder that has left the target

**Found by** a tester, a model, on real processes.

**How it showed.** A user moved a folder out of the target while an import was copying, and saved new work in it. At its end the import deleted all that was in that folder, and exited with 0.

**Cause.** Since the fix of I4, deletions wait for the end of the walk. They kept the folder's inode, and not its path, for what may be days.

**Fix.** A job finds the path again from the top after it has listed a folder, and after each 256 names. So it never deletes what was saved after a move. Up to 256 names that it had listed in place can still go just after one, as with `rm -r`. Renaming the folder out of reach first would close that, but a job that must spare some of its files would have to bring it back.
The next tester showed that our first fix trusted the two tops themselves, here and in I27. So the paths that the command was given are resolved again too.

**Cost.** From the code: two calls for each level of the path, for each 256 deleted names or each folder.

**Test.** `transfer.TestAFolderThatLeavesTheTargetIsNotEmptied` and `transfer.TestNothingIsDeletedOnceATopHasMoved`.
