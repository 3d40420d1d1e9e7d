# D2: `shoal rm` empties a folder that was moved out of its tree

**Found by** a tester, a model, on real processes.

**How it showed.** A shell inside the tree moved its folder to `/kept`, with success. The removal deleted its 3,000 frames there, and 11 of 20 files that were saved after the move.

**Cause.** The removal went by inode numbers, and nothing tied a folder to the tree.

**Fix.** Before it empties a folder, the job has its owner condemn it. A condemned folder cannot be renamed while that job runs. [Jobs beside renames](../jobs-beside-renames.md) has the designs. It needs level 5, and no tree serves below that any more.

**Cost.** One more round trip and one more record for each folder, and nothing for a file. Other renames ask nothing more. These are counts from the code.

**Test.** `trees.TestARemovalFollowsNoFolderOutOfItsTree`, `trees.TestWhatAFailedRemovalLeavesCanBeMovedAndCloned` and `jobs.TestSeeds`. The first also leaves the rule out, and sees the harm.
