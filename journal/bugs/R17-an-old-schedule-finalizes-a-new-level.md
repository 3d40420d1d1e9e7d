# R17: a schedule of 0.4.0 finalizes the next release's upgrade

**Found by** a tester, a model, on real processes.

**How it showed.** `shoal upgrade finalize --after` of 0.4.0 was still pending when the nodes got this release. The cluster then entered level 5, so no node could go back.

**Cause.** The schedule had a time, but no level.

**Fix.** It names its level, and the planner calls off any that is not its own.

**Cost.** None.

**Test.** `planner.TestAnEarlierReleasesScheduleFinalizesNothing`.
