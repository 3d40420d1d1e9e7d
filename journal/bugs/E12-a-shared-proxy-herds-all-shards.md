# A fault of large PUTs that all nodes shared moved every shard to one node

**Found by** a tester of the latest fixes, a model.

**How it showed.** One proxy for twelve nodes failed large bodies for 50 s. Two nodes soon had 24 shards each, and then one had all 48. Their journals filled, and a frame waited 26 s.

**Cause.** E10's last two fixes together. Small pulses still passed, so each node that failed a large probe was blamed in its turn, and gave its shards to any node that had not yet been.

**Fix.** Beyond the third that can be relieved, a node gives up its shards only while at least half of the nodes can store.

**Test.** `simulation.TestAFaultOfEveryProxyHerdsNoShards`, seen to fail without the fix.

**Cost.** Such a fault still moves up to half of the shards in vain. If over half of the nodes have a broken proxy, those beyond the third keep theirs.

**Left.** In the finder's case no node now had over 6 of the 48 shards, but three sound nodes were put out of service, and one frame waited 17 s. Before the large probe nothing moved and no frame waited. We kept the probe, since without it one node's proxy stops all frames for good. `TestAFaultOfEveryProxyMovesNoShard` is expected to fail.
