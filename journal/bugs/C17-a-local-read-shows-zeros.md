# C17: the checker's test on a local disk failed when a read met zeros

**Found by** a chance failure in CI, seen once.

**How it showed.** A plain read of a local file had zeros from the middle of a page, while one change was under way. No part of Shoal's file system is in that test.

**Cause.** Most likely that change was a truncation, which Linux lets race with a read. The test excused only a torn read. The change was not recorded, so this is not proven.

**Fix.** The test also excuses zeros while a change is under way. That is looser, and has had no second reader. The checker still refuses such zeros on a mount.

**Cost.** None.

**Test.** `readpaths.TestALocalFolderShowsNothingStaleInAnyWay`.
