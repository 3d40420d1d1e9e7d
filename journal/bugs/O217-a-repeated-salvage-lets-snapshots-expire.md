# O217: a repeated salvage let snapshots expire that it had promised to keep

**Found by** a tester of the fix of O213, a model.

**How it showed.** The configuration, the watermarks and their spare were lost after a series had been ended. The salvage said that its snapshots would not expire, and was interrupted and repeated. The next scheduled snapshot then deleted one.

**Cause.** The first run stored a configuration with the history's old schedule. The repeat took that for the true one, and put the snapshots back into the series.

**Fix.** A repeat that finds a made-up configuration puts no unlisted snapshot into a series.

**Cost.** After such a repeat, scheduled snapshots that no list has must be deleted by hand, even if the schedule was known.

**Tests.** `fsck.TestARepeatedSalvagePutsNoSnapshotIntoAnOldSchedule`.
