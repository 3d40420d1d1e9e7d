# A stop hangs if most nodes cannot store

**Found by** a tester of [E15](E15-a-stop-hangs-on-one-proxy.md)'s fix, a model.

**How it showed.** The PUTs of two nodes of three, or five of six, failed. `shoal stop` stayed at "flushing" for the two minutes that it was watched, with over 50 of 64 shards unserved. With three of six it ended. Nothing was lost.

**Cause.** The limit from [E12](E12-a-shared-proxy-herds-all-shards.md): a node beyond the third that can be relieved gave up its shards only while half of the nodes could store.
And a node asked a random witness of another zone, so the neighbour of the only sound node could never prove its own fault.

**Fix.** The limit does not hold in a stop, which takes no more writes. Witnesses take turns, and those of the node's own zone come last. With five proxies of six failing, a stop of real nodes ended after 52 s.

**Tests.** `simulation.TestAStopEndsThoughMostNodesProxiesFailTheirFlushes`, seen to fail without the fix, and `TestAStopEndsThoughOnlyOneNodeOfSixCanFlush`.

**Cost.** One node may end up flushing every shard. Each witness that has the fault too cost 20 s, until [X63](X63-a-stop-waits-between-witnesses.md) was fixed.
