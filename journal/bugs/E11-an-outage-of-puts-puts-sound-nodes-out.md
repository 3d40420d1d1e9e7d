# When an outage of PUTs ended, a third of the sound nodes were put out of service

**Found by** the tester of the core, a model.

**How it showed.** For 30 s the store fails every PUT, and answers GETs. As it recovered, two nodes of six lost their shards for 20 s, and `shoal status` blamed their keys.

**Cause.** Every node's probe had failed. The planner took the epoch that relieves a node as proof that the bucket takes another's writes. That epoch lands at the moment when the outage ends, before the nodes have probed again.

**Fix.** A failed probe counts only while some node's last six pulses have all been stored, or throttled.

That made a new bug, which a tester of the fix found: in a store that takes over 2 s no pulse is ever seen to be stored, so a node with refused keys kept its shards. A refusal now also counts if most nodes have lately met none: `TestRefusedKeysCostANodeItsShardsInAStoreTooSlowForPulses`.

**Test.** `simulation.TestAnOutageOfPutsAloneIsBlamedOnNoNode`. Without the fix it fails only if the outage ends while the planner is trying to store the epoch, and its length was chosen for that.

**Cost.** In the first 12 s after a cold start or an outage, and while the store takes over 2 s, a node whose PUTs fail other than for its keys is not relieved.
