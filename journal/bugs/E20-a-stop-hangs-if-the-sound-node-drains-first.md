# A stop by SIGTERM hung if the only node that could store had begun to drain

**Found by** a tester of [E17](E17-a-stop-hangs-if-most-nodes-cannot-store.md)'s fix, a model.

**How it showed.** The proxies of two nodes of three failed large PUTs, and all got SIGTERM, the sound one first. It handed its shards to the others, and the stop stayed at "flushing". Nothing was lost.

**Cause.** Only an active node could be given a shard, though a draining one stays until the stop is over.

**Fix.** In a stop, if some node cannot store and no active one can, draining nodes may own shards again. The finder's case now ends after 35 s, with every file intact.

**Test.** `simulation.TestASignalStopsAllThoughTheOnlyNodeThatCanFlushHasBegunToDrain`, seen to fail without the fix.

**Cost.** None seen. The fix came too late for another tester to try it.
