# I27: a republished folder passes for empty

**Found by** a tester, a model, on real processes.

**How it showed.** A folder was exchanged for a copy of itself during an export, and the old one was emptied. `--delete` removed all 20 of its files from the archive, and exited with 0. Without that flag the copy lacked them.

**Cause.** The walk, and the last question before a deletion, both asked the old folder's inode.

**Fix.** That question goes to the folder that is at the path both before and after it. And a job reports each folder that another has replaced by the end of its walk.

**Cost.** From the code: two more calls to the source for each folder.

**Test.** `transfer.TestAFolderThatIsRepublishedIsNotTakenForEmpty`.
