# After its server froze, a file that was also open for writing kept its old end

**Found by** the authors, models, reading the code after `shoal check every-way` had once met SIGBUS below a file's size on crowded processors. That run left no evidence, so it may have been [K18](K18-a-late-server-leaves-old-sizes.md) instead.

**How it showed.** Staged with a successor that takes 2 s to start: another mount grew the file, and a fault past the old end got SIGBUS where it should have waited.

**Cause.** The keeper raises the sizes of a server that it has killed, but left out each file with a handle that may append, to spare the append's `ulimit -f` ([A10](A10-failover-kills-a-job-that-logs.md)). A living server gives such a file 16 MiB of headroom ([M8](M8-mapped-log-gets-sigbus.md)). The keeper could not, since it knew no size.

**Fix.** A node's record has its size in units of 8 MiB, which is what fits. The keeper raises such a file by 8 to 16 MiB, and the successor works out the same offset, so that it knows an unseen append by it.

**What failed first.** The size was saved only when it changed. A tester of the fixes, a model, showed SIGBUS for a large file that had not. The same tester showed that the raise killed every job under a `ulimit -f` of 10 MiB whose log `tail -f` had open. So only a file that has had a fill is raised.

**What remains**, as part of [M8](M8-mapped-log-gets-sigbus.md). A mapping that has never been touched still gets SIGBUS until the successor has started. An append to a file that is mapped is checked against its limit at the raised size, as in a cut.

**Test.** `mount.TestAStoppedServerLeavesNoOldEndBesideAWriter`, `mount.TestAStoppedServerLeavesTheSizeOfALogThatIsNotMapped`.

**Cost.** An append that begins between the kill and the takeover reports a wrong offset, as one in a cut does. Each change of size updates a record in memory, which was not timed.

**A third fault of the fix,** found by a tester of the latest fixes, a model. A successor did not know that a file had been mapped, so the record kept the size from before a restart. It now takes that from the record. `TestAStoppedSuccessorLeavesNoOldEndBesideAWriter` fails without it.
