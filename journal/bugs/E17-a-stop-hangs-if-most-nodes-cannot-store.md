# A stop hangs if most nodes cannot store (open)

**Found by** a tester of [E15](E15-a-stop-hangs-on-one-proxy.md)'s fix, a model.

**How it showed.** The PUTs of two nodes of three, or five of six, failed. `shoal stop` stayed at "flushing" for the two minutes that it was watched, with over 50 of 64 shards unserved. With three of six it ended. Nothing was lost.

**Cause.** By reading, the limit from [E12](E12-a-shared-proxy-herds-all-shards.md): a node beyond the third that can be relieved gives up its shards only while half of the nodes can store.

**Fix.** None was tried. The limit keeps all shards from being herded onto a few nodes. A stop could be excused from it, since it takes no more writes.

**Test.** `simulation.TestAStopEndsThoughMostNodesProxiesFailTheirFlushes` is expected to fail.
