# SQLite in WAL mode lost the commits of a worker that died

**Found by** the review of the code, a model.

**How it showed.** 1,120 commits were lost after an idle worker's death, and 205 after a busy one's.

**Cause.** The log's index is a shared mapping that nobody syncs. The owner closed the dead mount's write lease in silence, so the index went back while its other users lived on, and they overwrote the log.

**Fix.** Stores are written back before an exclusive lock ends or becomes shared. So a mount without one has nothing half made, and its death harms nobody. If the lease of a mount that has one is closed without it, or that mount says that it lost stores, all the file's locks are marked as spoilt. New locks inherit the mark until none is left. They exclude as before, but their mounts refuse writable mappings. SQLite's users thus end by SIGBUS, and the next finds no lock and recovers from the log. A test for a lock waits out a spoilt holder that is silent, so that it does find none.

**What failed first.** The first fix broke all the file's locks, which gave a sound holder's range to a rival ([L9](L9-dead-worker-takes-all-locks.md)). Writing back at each unlock is not enough alone, since a death can fall between two pages.

**Test.** `mount.TestStoresThatAreLostUnderALockSpoilItsFile`, `simulation.TestLostStoresSpoilLocksAndBreakNone`.

**Cost.** 600 contended commits took 22 s in place of 13 when every unlock wrote back; now only that of an exclusive lock does, which was not measured again. A job that opens the database within seconds of such a death may get SIGBUS too. Locks and results gain a field, and there is one new call.
