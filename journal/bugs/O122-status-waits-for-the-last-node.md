# O122: status waits for the only node that answers

**Found by** a developer, a model, in the log of a script that failed on busy cores.

**How it showed.** Two zones were lost one after the other, with a failover between. `status` then said "waiting for node n0 to answer", and advised `shoal node lost`, of the node that had the only copies.

**Cause.** The planner's view leaves out a node that is in touch with no other zone, and `status` took every node outside that view for silent.

**Fix.** `status` never waits for a node that has answered it. Its first problem already says that a second zone is needed. The script had meant both zones to die at once, so it now kills them while all nodes are paused.

**Cost.** None.

**Test.** `simulation.TestStatusNeverWaitsForANodeThatAnswers`.
