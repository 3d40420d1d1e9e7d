# `fsck --repair` gave up while names kept changing

**Found by** a model, as a lead in the operator's tools.

**How it showed.** On an overloaded cluster the repair ended with "the names of some inodes that may be wrong keep changing". It harms nothing, but no removed file is purged until a repair has passed.

**Cause.** An inode is judged only if its names stand still while every shard is searched for them, and overload makes that search long. The repair fails if one inode is in doubt in each of six rounds.

**Fix.** Once an inode has been in doubt for three rounds, the repair has its owner hold back changes to its names for the next. The hold is a time in the inode, so it outlasts a failover. The repair renews it every second, and it lapses after 5 s.
Nothing rests on it for safety, since the repair still checks that the names have stood still. More rounds alone would not help a file that never rests, and passing it could lose the file.

**Cost.** Renames, links and removals of that one inode wait for a round of the repair. Before level 5 nothing is held.

**Test.** `fsck.TestARepairMendsAFileWhoseNamesNeverRest`, which was marked.
