# With two zones left, a sound node is relieved for its distance from the workers

**Found by** a tester of [E18](E18-a-sound-node-is-blamed-for-its-link.md)'s fix, a model.

**How it showed.** Seven nodes were in zones 60 ms apart, with three busy workers in the largest zone. When another zone died, a node of the third was kept out of service for the fault `clients`. At 35 ms it was not. No call suffered.

**Cause.** A worker compares a node with two others, picked at random, and half of the time both are in its own zone. The planner's typical node is in that zone too.

**Fix.** The planner lets workers find a node twice as slow as the nodes of other zones do. A worker could instead have compared a node with one of the same zone, but a fault of a whole zone's route to the workers would then go unseen.

**Test.** `planner.TestNoNodeIsBlamedForItsDistanceFromTheWorkers` passes unchanged.
