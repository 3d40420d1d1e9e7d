# `fsck --repair` gives up while names keep changing (open)

**Found by** a model, as a lead in the operator's tools.

**How it showed.** On an overloaded cluster the repair ended with "the names of some inodes that may be wrong keep changing". It harms nothing, but no removed file is purged until a repair has passed.

**Cause.** An inode is judged only if its names stand still while every shard is searched for them, and overload makes that search long. The repair fails if one inode is in doubt in each of six rounds.

**Fix.** None was built. More rounds do not help a file that is really wrong and never rests, and passing it could lose the file. The repair would have to hold back changes to that inode's names during the search, which needs a new request, and a way to end the hold if the command dies.

Sound trees did not show it in the simulator, with up to 400 files moving between shards.

**Test.** `fsck.TestARepairMendsAFileWhoseNamesNeverRest` is marked as failing.
