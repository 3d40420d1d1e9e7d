# Two joiners behind a firewall took every shard

**Found by** the tester of the core, a model.

**How it showed.** Two new nodes in two zones reached the bucket and each other, and no running node. Within seconds they stored an epoch with all six sound nodes down, and a takeover of every shard with replicas on themselves alone. All service stopped. Terminating the two made that permanent, since every later takeover had to seal their segments.

**Cause.** Any group with nodes in two zones planned, and the planner declared takeovers that it had no replica to seal.

**Fix.** No takeover or handoff is declared unless the nodes that are heard could seal every unclosed segment. A side that could seal nothing, while the silent nodes could, does not plan at all. `status` works out from the configuration which nodes such a shard waits for, since no takeover says it any more.

**Test.** `simulation.TestJoinersThatReachOnlyEachOtherTakeNothing` and `TestStatusNamesTheNodesThatAShardWaitsFor`.

**Cost.** No change of format. One more pass over the segments in each plan, not measured.

**What failed, or was passed over.** A majority of the nodes cannot be the rule: the loss of the largest zone would stop everything. Nor can two replicas of three, since a whole replica seals alone. Calling the joiners' segment void because the one before was never sealed would allow two owners: their takeover may seal a moment later. The planner's model finished takeovers that had no replica left, so it failed under the new rule. It now waits as a real takeover does, and has an operator who salvages.
