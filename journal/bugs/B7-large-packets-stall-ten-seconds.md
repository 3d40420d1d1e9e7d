# A node that lost large packets stalled calls for over 10 s

**Found by** the review of 0.2.0, by a model.

**How it showed.** Two seeds of the simulator had a call of just over 10 s.

**Cause.** Three waits came one after another: for the verdict on the node, for a handoff that could not work, and for the lease that its small heartbeats had renewed meanwhile.

**Fix.** With [large heartbeats](B4-node-that-carries-no-data.md) its lease runs out from the start of the fault, and it is taken out as any node that is cut off.

**Test.** `simulation.TestNoCallStallsTenSecondsForANodeThatLosesLargePackets`. It pins two seeds, which a change of timing could pass by luck, so the test of the other bug is the sharper one.

**Cost.** That of the large heartbeats.
