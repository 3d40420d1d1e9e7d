# The death of a plain writer gave another worker's mapping SIGBUS

**Found by** the tester of the fixes for data and mappings, a model.

**How it showed.** Two workers locked separate ranges. One mapped nothing, and was cut off during a split write. No release had this.

**Cause.** A call holds the same write lease as a mapping, so the owner took its close for a loss of stores ([M5](M5-sqlite-loses-commits.md)).

**Fix.** A lease for a call is granted as unmapped, and its close spoils nothing. The mount has that changed before it fills a page that could be stored to.

**Test.** `simulation.TestALeaseThatIsNotMappedSpoilsNoLock`.

**Cost.** One field in the inode and two in the request. A fault under such a lease, or under one that a successor has adopted, takes a commit.
