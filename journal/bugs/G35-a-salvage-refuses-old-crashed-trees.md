# G35: a salvage refused crashed trees of formats 1 and 2

**Found by** a model that salvaged each stored tree, while it [taught this release to raise old ones](../upgrades.md).

**How it showed.** A tree of 0.1.0 or 0.2.0 had crashed, and lost its journals. The salvage said that it would lock the earlier release's nodes out, and changed nothing. No node could start without it.

**Cause.** `config.Store.Update` refuses to rewrite a configuration of those formats while that lists nodes. A crashed tree still lists its nodes, and the salvage's own change is what removes them.

**Fix.** The guard looks at the draft, and lets a change pass that leaves no node. The salvage has by then made sure that none runs.

**Test.** `node.TestAStoredTreeIsSalvagedWithoutItsJournals`, which fails for those two trees with the former guard.
