# I28: `--delete` takes the last good copy of a moved file

**Found by** a tester, a model, on real processes.

**How it showed.** An archived shot was renamed, and the bucket lost its bytes. The export failed to read them under the new name, and deleted the archive's copies under the old one.

**Cause.** Only what arrived behind the walk counted as having no copy. A failed copy did not, nor a folder that could not be listed, and files with several names were copied after the deletions.

**Fix.** Each failed original spares whatever has its name, or its size and time. Files with several names are copied first. If a part of the source still cannot be listed at the end, nothing is deleted, as with rsync. The older test of that case had demanded deletions elsewhere, and now forbids them.
Our first fix missed a folder whose copy could not be made, as the next tester showed. Its contents now count as having no copy.

**Cost.** One unreadable folder holds up all deletions until it is mended or excluded.

**Test.** `transfer.TestWhatHasMovedAndCannotBeReadKeepsItsCopy` and `transfer.TestAFolderThatHasMovedToWhereItCannotBeCopiedKeepsItsCopy`.

**A slip in the fix.** It also searched for other names before the deletions, and so made a name twice if its case had changed. The export then failed for no reason. Seeds beyond CI's ten showed that, as 14 did. The search now follows the deletions, and `transfer.TestAHardLinkMayChangeItsCase` covers it.
