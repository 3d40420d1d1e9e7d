# Cold reads hang, and `status` is healthy, if one node's large GETs stall

**Found by** a tester of the latest fixes, a model.

**How it showed.** One node of six loses the large packets that come from the bucket. Its pulses and its reads of the configuration pass. Cold reads of its files that had flushed overwrites waited for the 60 s that the fault lasted. Other cold reads that met it took up to 6 s. No read failed or was wrong.

**Cause.** Only failing PUTs made a node probe its way to the bucket, so it kept its shards. An owner that puts a layered chunk together repeats its own GETs without end.

**Fix.** [E16](E16-large-puts-that-stall.md)'s: an overdue GET starts the same probe, which reads back each size that it stores.

**Test.** `simulation.TestColdReadsGoOnThoughOneNodesLargeGetsStall`, seen to fail without the fix.

**Cost.** As for E16. A read that only the owner can answer waits until the node is relieved, about 20 s.

**Passed over.** Probing with the object whose GET is overdue. It may be deleted, and a relieved node could then not find out whether its route is mended.
