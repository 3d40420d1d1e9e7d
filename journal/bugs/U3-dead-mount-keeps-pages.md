# A mapping keeps old bytes once both processes of its mount are dead (open)

**Found by** the review of the code, a model.

**How it showed.** After SIGKILL to both, a job went on reading bytes that another worker had overwritten.

**Cause.** `fuse_abort_conn` in `fs/fuse/dev.c` ends requests and drops no page, and a page that is mapped is read with no fault.

**Why it stays.** Only a holder of the device can drop pages, and none is left. Either process alone now does it for the other. A third would only move the case, since whatever kills the two kills their cgroup. The job's next call on the mount fails with ENOTCONN.

**Second designs**, by reasoning. A thread that is blocked in a drop when the process dies would finish it after the abort. But the abort comes only when the last descriptor of the device is closed, which waits for that thread. The next mount cannot drop the old one's pages either: a notification goes only to its own connection, and each `mmap` that would do it needs a descriptor, while an open of the dead mount fails.

**Test.** `mount.TestAKilledMountLeavesNoOldPage`, marked as expected to fail. The way round is to end a worker's jobs with its mount.
