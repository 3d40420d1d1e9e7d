# D21: a clone has what a name never had

**Found by** a tester, a model, on real processes.

**How it showed.** 1. A publisher exchanged `next` with `cur`, and emptied the old folder. The clone succeeded, and its `cur` lacked 300 to 550 of 6,000 files.
2. A job exchanged two files and truncated the spare. Of 1,500 files that were whole at every instant, 59 to 118 were empty in the clone.
3. A folder got mode 0700, and a secret was then saved over a file in it, or in a subfolder. Strangers could read that in the clone.

**Cause.** An inode was copied long after its name was listed, and nothing checked that it still had the name. The fix of [D18](D18-a-clone-lacks-a-republished-folder.md) covered only a folder that had left the source, and followed a folder's rights only if its own entries had changed.

**Fix.** A copy is kept only if its inode has stayed or has not changed, and a folder's rights are checked after all below it is copied. The folders above the source must stay too. [The design](../jobs-beside-renames.md#what-a-name-may-hold) has the rest.
It needs every node to run this release. From level 5 on, a job that begins again after a failover, or has waited for its turn, also notices a move of the folders above its source before then, since each run follows the command's path again.
A command of 0.4.0 sends none. So the owner stores a hash of those folders and their last moves with the job, which costs a read for each, and each run compares that.
At first a folder that kept moving to and fro could use up its eight tries, since only a later round believed that it was unchanged. `TestACloneHasAllThatKeepsMovingInItsSource` failed in 8 of 28 runs. Two equal copies with a look-up between them now count too.

**Cost.** From the code: one more read for each folder, for each file that has changed since its listing, and for each entry that is on another shard than its folder. Each folder above the source takes two.
A folder that is renamed while it is being copied is copied twice. The rename of a folder above the source, or a new owner or ACL of the source, now fails the clone.

**Test.** `trees.TestANameInACloneHasOnlyWhatItHasHad`, `trees.TestACloneThatHasWaitedDoesNotFollowItsShowToAnotherName` and `trees.TestACloneEndsBesideStreamsOfWork`.
