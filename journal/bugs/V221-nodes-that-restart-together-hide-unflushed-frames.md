# V221: nodes that restarted together took every copy of fresh frames away

**Found by** a tester of the core, a model.

**How it showed.** Six nodes got SIGUSR1. Four of them, in all three zones, exited together, and reads of unflushed frames waited for the 12 s that they were away.

**Cause.** A restart waited only until two zones kept some node. The closed segments, from which new owners still read, were not looked at.

**Fix.** A node waits while a restarting one has a replica of any of its segments. So zones take turns, and a node that never comes back holds the others only until those segments are flushed.

**Cost.** Restarting all nodes at once takes three turns, where it took two.

**Tests.** `planner.TestNodesWithASegmentInCommonRestartInTurn`.
