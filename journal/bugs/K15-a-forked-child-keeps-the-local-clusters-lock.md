# A test hung for good, because a forked child kept the local cluster's lock

**Found by** a run of CI.

**How it showed.** In one run of three, `TestAStoreOutlivesTwoCrashesInARow` never healed its cut. Eight children of other tests stood in `execve`, waiting for FLUSH on the cut-off mount.

**Cause.** Since M3, a close waits for the file's write-backs, and an `exec` closes the child's copy of each descriptor. One child had been forked while the test held the `flock` that orders commands on a local cluster. It shared that lock until its `exec` was over, which needed the heal, which needed the lock.

**Fix.** The lock is given up by `LOCK_UN`, which ends it for every copy, and not by closing.

**Test.** `devcluster.TestAForkedChildDoesNotKeepTheLockOnCommands`, with a copy of the descriptor for the child. The stuck children's kernel stacks showed `do_close_on_exec_flush`, and a `dev fault heal` from outside waited for the lock.

**Cost.** None.
