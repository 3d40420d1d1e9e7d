# O128: a command of 0.4.0 calls off a scheduled finalizing

**Found by** a tester, a model, on real processes. No release has it.

**How it showed.** After `shoal upgrade finalize --after`, the `shoal node lost` of 0.4.0 ended the schedule.

**Cause.** That release drops the field which names the schedule's level. The planner then took it for a schedule that 0.4.0 had set for its own level.

**Fix.** The planner doubts a schedule only on a tree below 0.4.0's level, since that release sets none on any other. On such a tree the two cases store the same bytes, so the schedule still ends, and `status` says to finalize.

**Cost.** None.

**Test.** `planner.TestACommandOfThePreviousReleaseCallsOffNoFinalizing`, seen to fail without the fix.
