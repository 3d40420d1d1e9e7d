# An upgrade of all nodes stalled calls for 3.5 s

**Found by** the tester of the core, a model.

**How it showed.** With SIGUSR1 sent to all six nodes, 4 upgrades of 9 had a call of 3.1 to 4.1 s.

**Cause.** A node that had only joined counted as staying, so the next one's turn came too early. With one zone open, the planner then fell back on any living node for a replica, and picked one that had exited and still counted as alive.

**Fix.** A restart is granted only while two other zones have a node in service. A restarting node that is in no open segment may exit at any moment, so it is given nothing and counts for no zone.

**Test.** `planner.TestARestartWaitsUntilTwoOtherZonesServe` and `TestANodeThatHasHandedOffForARestartIsGivenNothing`.

**Cost.** An upgrade of all nodes at once waits for a probation between its waves. A restart also waits while the only nodes of a needed zone are kept out for a fault.
