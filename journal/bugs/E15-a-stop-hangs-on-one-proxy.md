# A stop hung, with the tree unserved, if one node's proxy failed its PUTs

**Found by** a tester of the latest fixes, a model.

**How it showed.** One proxy of six answered large PUTs with 500 or 503, and `shoal stop` or SIGTERM to all followed. The stop stayed at "flushing", and 60 of 64 shards were not served. The node was relieved, and kept its shards.

**Cause.** No shard moves while a stop flushes. The stop went back a step only for an owner that had died or given up, and such a flush is repeated without end.

**Fix.** It also goes back for an owner that cannot store, if another node may take its shards. The finder's stops then ended in 22 s and 51 s.

**Test.** `simulation.TestAStopEndsThoughOneNodesProxyFailsItsFlush`, seen to fail without the fix.

**Cost.** None seen. Calls still wait until the node is judged, which took 43 s when all nodes were draining and the answer was 503.
