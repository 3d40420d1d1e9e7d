# A node whose proxy refused its PUTs kept its shards, and stopped everyone's frames

**Found by** the tester of the core, a model.

**How it showed.** One node of six reaches the store through a proxy that answers 503 to everything, as a proxy does that has lost the store. Its shards never flushed, and filled their journals. Large writes to every shard with a copy there then waited without end. A proxy that refuses large bodies with 413 did the same.
With a route of 4.7 s the node lost its shards whenever a read was 4 s overdue, and got them back at its answer, for ever.

**Cause.** A 503 counts as throttling, which is blamed on no node. The probe of the bucket is too small to meet a 413. Nothing compared how long the nodes' requests took.

**Fix.** Each node already stores a pulse every 2 s, and now reports the quickest and the slowest of the last six. One that fails counts as 2 s. A node is relieved if its quickest takes 1 s, and four times the typical node's slowest. A node that is being throttled at all reports its slowest as 2 s, so a store that throttles most nodes gets none relieved. While a large PUT keeps failing, the node's probe of the bucket also sends a body of that size, under a condition that cannot hold. If that fails too, the node is barred as for refused keys. A failure of one shard's keys alone thus relieves nobody.

The first fix knew only 413. A tester of it, a model, stopped the frames again with a proxy that answers large bodies with 500, or resets them. It also gave the 503 to a whole zone of over a third of the nodes, of which the last could not be relieved. Such a node now gives up its shards all the same, and keeps its place and its replicas: `TestAZoneOfHalfTheNodesGivesUpItsShardsIfItsProxyRefusesAll`.

**Passed over.** Telling a proxy's 503 from the store's by its body: a proxy that limits the rate sends the same page, and that is real throttling. Comparing like with like, such as medians: when the whole store turns slow, the nodes' windows fill at different moments, and the first would be blamed.

**Tests.** `simulation.TestANodeWhoseProxyRefusesItsPutsGivesUpItsShards`, `TestANodeWithASlowRouteToTheBucketIsRelievedOnce` and `TestAStoreThatIsSlowOrThrottlesForAllIsBlamedOnNoNode`.

**Cost.** Two more fields in a report. While large PUTs fail, one more body of that size every 20 s. If the typical node's slowest pulse takes over 0.5 s, nobody is judged.

**Later.** Two holes were left in the large probe. A 503 to large bodies alone still counted as throttling. And a store may refuse the probe's condition before it reads the body, which hid a proxy that fails a body on its way. With real nodes, `shoal flush` had not returned after 50 s in either case. The probe now stores a real object, and [another node repeats it](E12-a-shared-proxy-herds-all-shards.md). Those flushes ended 18 s and 12 s after the fault began.
Tests: `simulation.TestANodeWhoseProxyThrottlesOnlyLargePutsGivesUpItsShards` and `probe.TestANodeIsBarredWhileItAloneCannotStoreASize`.
