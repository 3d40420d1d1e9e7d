# A fault of large PUTs that all nodes shared moved every shard to one node

**Found by** a tester of the latest fixes, a model.

**How it showed.** One proxy for twelve nodes failed large bodies for 50 s. Two nodes soon had 24 shards each, and then one had all 48. Their journals filled, and a frame waited 26 s.

**Cause.** E10's last two fixes together. Small pulses still passed, so each node that failed a large probe was blamed in its turn, and gave its shards to any node that had not yet been.

**First fix.** Beyond the third that can be relieved, a node gives up its shards only while at least half of the nodes can store.

That was not enough. In the finder's case three sound nodes were still put out of service, and one frame waited 17 s.

**Fix.** A node whose pulses pass, and whose PUT keeps failing, is barred only on proof that the fault is its own. It fails to store an object of that size four times, 2 s apart, and in between a node of another zone stores one three times. A fault that all share cannot do that. The same proof tells one proxy's 503 from the store's throttling, if the other node has not been throttled lately. A node whose own pulses are throttled sends no such probe.
With six real nodes and 40 s of a shared fault, 29 epochs and two relieved nodes became none.

**Tests.** `simulation.TestAFaultOfEveryProxyMovesNoShard`, which failed before, `probe.TestAFaultThatTheWitnessSharesBarsNobodyWheneverItEnds` and `TestAStoreThatThrottlesOthersTooBarsNobody`. The first fix stays, with `planner.TestShardsAreNotHerdedOntoTheFewNodesThatCanStore`.

**Cost.** One more call between nodes. Relief comes 2 s later, and 20 s later each time that the node which is asked has the fault too. While a PUT keeps failing, its node stores and deletes an object of that size every 20 s, and a bucket with versioning keeps those. If over half of the nodes have a broken proxy, those beyond the third keep their shards.

**Passed over.** Having the planner collect the proofs: it would have to order events on different nodes, which a call and its reply do by themselves. Sending the probe to the one key that all nodes share: some stores throttle writes to one key.
