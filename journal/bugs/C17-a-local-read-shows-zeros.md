# C17: the checker's test on a local disk failed when a read met zeros

**Found by** a chance failure in CI, seen once.

**How it showed.** A plain read of a local file had zeros from the middle of a page, while one change was under way. No part of Shoal's file system is in that test.

**Cause.** Linux lets a truncation clear the rest of its page under a read that has already taken the size. On ext4, 41 of 1.2 million reads saw zeros beside truncations, and none did beside overwrites. The test excused only a torn read.

**Fix.** The checker names zeros in a cell that a truncation under way removes, and this test excuses those alone. The checker still refuses them on a mount.

**The first fix** excused zeros during any change. A reviewer, a model, staged zeros in a plain overwrite, and it accepted them.

**Cost.** None.

**Tests.** `readpaths.TestALocalFolderShowsNothingStaleInAnyWay`. `TestReadsAreJudged` has zeros in an overwrite, below a truncation and after one, and none of them gets the excuse.
