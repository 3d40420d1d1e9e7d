# A folder that a salvage brought back was empty on the worker that had removed it

**Found by** the tester of the operator's tools, a model.

**How it showed.** An `rm -r` was lost with the journals. While any process on that worker still had the folder open, `ls` and `cp -r` there found nothing in it, and succeeded.

**Cause.** The kernel marks a folder dead when it removes it or renames over it, and the mount gave it that same node again.

**Fix.** The mount notes which nodes it has removed, also for its successor. A look-up that finds such a folder gets a twin. The process that sat in the folder still sees it as removed, until it enters it again.

**Test.** `mount.TestAMountGoesBackWithASalvage`.

**Cost.** None.
