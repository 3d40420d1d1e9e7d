# G2: three seconds of a wrong calendar ended scheduled snapshots

**Found by** the stress tester, a model.

**How it showed.** The planner's calendar was a day ahead for 3 s. One snapshot got a future name, and no more followed. `shoal status` named no problem, and called the newest snapshot "-23h58m55s old". The alert could not fire.

**Cause.** A series stored the time of its last snapshot, and was not due until that time had passed. The metric used the same test.

**Fix.** A time that is still to come does not count, and a series is paced by the steady clock across a jump. [A wrong calendar](../calendars.md) has that decision, and the other stored times that had the same fault.

**Tests.** `simulation.TestACalendarThatFlapsNeitherEndsNorEmptiesASeries`, `TestASeriesGoesOnPastASnapshotFromTheFuture` and `TestStoredTimesFromTheFutureGiveWay`, each seen to fail without the fix.
