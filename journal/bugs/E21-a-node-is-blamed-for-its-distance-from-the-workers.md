# With two zones left, a sound node is relieved for its distance from the workers (open)

**Found by** a tester of [E18](E18-a-sound-node-is-blamed-for-its-link.md)'s fix, a model.

**How it showed.** Seven nodes were in zones 60 ms apart, with three busy workers in the largest zone. When another zone died, a node of the third was kept out of service for the fault `clients`. At 35 ms it was not. No call suffered.

**Cause.** A worker compares a node with two others, picked at random, and half of the time both are in its own zone. The planner's typical node is in that zone too.

**Fix.** None was built, since it was found too late to try one. A worker could take one of the two from the node's own zone.

**Test.** `planner.TestNoNodeIsBlamedForItsDistanceFromTheWorkers` is expected to fail. It gives the planner such timings, so a fix in the worker would need another test.
