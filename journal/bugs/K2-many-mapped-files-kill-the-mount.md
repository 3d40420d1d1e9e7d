# With many mapped files, a remount crashed each successor

**Found by** the review of the code, a model.

**How it showed.** 24 jobs had 500 files each mapped for writing. After `shoal remount` every successor died at Go's limit of 10,000 threads, the keeper gave up, and the stores were lost.

**Cause.** A successor started a task for each file, and each made a call on its own mount or dropped pages. Either blocks a thread until the mount has answered.

**Fix.** Those two kinds of call take turns where they are made, whoever starts them: 64 opens and 256 drops at a time.

**Test.** `mount.TestASuccessorTakesNoThreadForEachMappedFile`. With 1,500 files the successor had 3,147 threads before, and 414 after.

**Cost.** None that was measured.

**What failed.** A bound on the successor's own loop was not enough. Under load the lapse of leases and the setting of sizes still used up the threads.
