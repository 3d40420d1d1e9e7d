# E211: a watcher outlives its project, or dies of a rename

**Found by** a tester, a model, on real mounts.

**How it showed.** After a project was removed, its vendor's watcher of `/` neither ended nor said so. A watcher of 49,957 folders ended with "too much to watch" when 111 of them were moved.

**Cause.** Only a request for notes names the project, and a project's top has no parent whose notes would prompt one. A moved tree can be seen at its new place before it is missed at its old one, and both were counted.

**Fix.** The top's shard is asked for notes whenever a wait for them times out, which is one more request in 10 s. The limits count inodes, so a file with several names counts once. Paths are bounded at twice the limit, which keeps hard links from taking any amount of memory.

**Tests.** `watch.TestAWatchEndsWithItsProject` and `TestARenameEndsNoWatchThatIsWithinItsLimits`.
