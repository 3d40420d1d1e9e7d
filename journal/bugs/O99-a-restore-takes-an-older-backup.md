# A restore took an older backup after a node's clock had been ahead

**Found by** the simulator, in seed 200085.

**How it showed.** The restored tree had a file as it was several backups before the last.

**Cause.** A backup is named by its snapshot's time, which comes from one node's clock, and a restore takes the last name. In that seed the nodes' calendars were hours apart.

**Fix.** If the last name belongs to a snapshot with a lower number and a later time, the new backup is named one millisecond after it.
Likewise, an old snapshot from such a clock that is backed up after a newer one is named one millisecond before that.

**Test.** `restore.TestTheNewestBackupIsRestoredThoughAClockWasSetBack` sets every clock back between three backups.
