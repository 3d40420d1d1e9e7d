# O115: a search of the audit log missed the latest events of a shard that was moving

**Found by** the simulator's seed 303560, once in about 30 runs. No release had it.

**How it showed.** A search found 14 of 15 removals, though the nodes had just said that they had stored all their events. Two shards had been handed off during that call. No event was lost, since the next owner stores them within 30 s.

**Cause.** The command asks all nodes at once, and each ships the shards that it owns. A shard takes its events along, so it could leave a node that was still shipping for one that had already answered.

**Fix.** The command looks at the cluster again afterwards. If any shard has a newer segment than the one that served it, the nodes are asked again once the move is over. After 10 s of that, the search says that the last minute's events may be missing.

The first form of the fix asked again at once, and took a shard in the middle of its handoff for one that is not served. `node.TestStoredTrees` showed that.

**Test.** `simulation.TestAShipmentOfEventsFollowsAShardThatMoves`, seen to fail without the fix.
