# A short cut killed `make > log` under a limit on the size of files

**Found by** the second tester of the clients, a model.

**How it showed.** After a cut of 5 s, 4 builds of 6 had died of SIGXFSZ. A viewer on the same worker had the log open.

**Cause.** The fix of [A10](A10-failover-kills-a-job-that-logs.md) went by the flags of the open. `make` turns `O_APPEND` on with `F_SETFL`, which sends no request, so the lapse raised the size to 64 TiB.

**Fix.** Every descriptor that can only write counts as an appender, and so does a file that has had an append since it was opened. The keeper goes by the first alone. An `O_RDWR` descriptor whose first append begins in the lapse is still missed: counting all of those would give every mapped database only 16 MiB of headroom. That belongs to [M8](M8-mapped-log-gets-sigbus.md), which is the other side of the same choice.

**Test.** `mount.TestALapseSparesAnAppenderThatDidNotOpenAsOne`.

**Cost.** M8 now also holds for a file that is open `O_WRONLY` on the mount that maps it.
