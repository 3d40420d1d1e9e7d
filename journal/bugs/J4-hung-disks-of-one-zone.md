# Hung journal disks in one zone stopped all writes

**Found by** the review of 0.2.0, by a model.

**How it showed.** If the disks hung while they were full, every write waited at once. Otherwise the next crash of another node stopped shards for as long as the disks hung.

**Cause.** Heartbeats wait for no disk, so the nodes went on answering them. Owners respected their fill for ever, and the planner kept them as their zone's third copies, although they could take no record and answer no seal.

**Fix.** A replica whose write has hung for a lease term answers no heartbeat. Owners then pass it over, and the planner treats it as cut off, which needs no verdict and has no cap of a third.

**Test.** `simulation.TestWritesGoOnWhenTheFullJournalDisksOfOneZoneHang` and `TestACrashIsRiddenOutLongAfterTheJournalDisksOfOneZoneHung`. `TestWithoutReliefAHungDiskAndACrashStallCalls` now shows that either rule alone is enough, and that calls stall with neither.

**Cost.** If the disks of two zones take well over 3 s for each write, leases lapse and reads wait too. It only shortens leases, so it is safe.

**What failed, or was passed over.** Two schedules of `TestCallsThatAreOverNeedTheirRules` stall every disk, and stopped failing without their rules, since the lease now lapses first. A backlog of shorter writes still needs those rules, so the schedules also run with this one left out.
