# A move during a repair let a flushed file be purged

**Found by** the tester of the operator's tools, a model.

**How it showed.** A salvage had left a frame with a name and a link count of zero. A job moved it during `fsck --repair`, from a shard that had yet to be checked to one that had been. The repair saw no name, which agreed with the count, and let purging go on.

**Cause.** The repair took it that a wrong inode looks wrong in every round. A move left an inode without a link as it was.

**Fix.** A move proves that the file has a name, so it gives the file its link back in the same transaction.

**Test.** `fsck.TestAMoveGivesAHalfRemovedFileItsLinkBack`. The tester's case passes on real processes.

**Cost.** Such a move reads the queue of orphans. So does one that races the file's removal, and then fails.

**Not covered.** By reading, a repair can still miss a moving second name of a file whose count is one, or the name of an empty folder that was half removed. Neither loses bytes by itself, and the check that follows the repair reports it unless the name moves again.
