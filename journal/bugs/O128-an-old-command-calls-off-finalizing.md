# O128: a command of 0.4.0 calls off a scheduled finalizing

**Closed** in 0.6.0, which runs beside no release that drops a field of the schedule. The memory of the schedule, described below, went with its tests. `planner.TestAScheduleDoesNotOutlastTheJoinThatAnOldNodeWrites` covers what is left.

**Found by** a tester, a model, on real processes. No release has it.

**How it showed.** After `shoal upgrade finalize --after`, the `shoal node lost` of 0.4.0 ended the schedule.

**Cause.** That release drops the field which names the schedule's level. The planner then took it for a schedule that 0.4.0 had set for its own level.

**Fix.** At first the planner doubted a schedule only on a tree below 0.4.0's level, since that release sets none on any other. But a tester, a model, took a whole cluster back to 0.4.0, whose nodes kept the time. The next upgrade was then finalized unasked. So the planner doubts every schedule without a level.

A command of 0.3.0 drops the time too. Each node therefore remembers the schedule from one epoch to the next, and the planner puts it back, unless an old node has joined.
An `--undo` is now stored even if the configuration shows no schedule, since one may be about to return. On a real tree of 0.3.0, the `node lost` of either release ended the schedule before, and no longer does.

**What is left.** Any node can store an `--undo`. A planner that has missed an epoch cannot tell whether that held one, and finalizing cannot be taken back, so it lets the schedule end.
An object of its own for the schedule would close this. It was not built, since no single PUT could then change both it and the configuration, which an old node's join must do.

**Cost.** One more epoch after such a command. That was not timed.

**Tests.** `planner.TestAScheduleEndsWithAWayBackOfTheWholeCluster`, `simcluster.TestAnOldCommandCallsOffNoFinalizingOfTheOldestTree` and `TestAnUndoHoldsJustAfterAnOldCommand` were each seen to fail without their part of the fix. `simcluster.TestACommandOfThePreviousReleaseCallsOffNoFinalizing` replaces a test of the planner alone, whose input was just what a way back leaves.
`TestOldCommandsInARowCallOffNoFinalizing` was marked as expected to fail.
