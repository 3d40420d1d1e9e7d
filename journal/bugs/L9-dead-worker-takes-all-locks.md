# A dead worker took a sound worker's lock with it

**Found by** the testers of the mount and of the core, who tried to break the fix of M5, each a model.

**How it showed.** A and B each locked a range of one file, and B had it mapped. B was cut off, C read one byte, and C was then granted A's range. No release had this.

**Cause.** Closing a silent write lease dropped every lock on the file, before the holders could know.

**Fix.** No lock is dropped. They are marked as spoilt, which refuses only writable mappings ([M5](M5-sqlite-loses-commits.md)).

**Test.** `simulation.TestLostStoresSpoilLocksAndBreakNone`.

**Cost.** None beyond that fix's.
