# Cold reads hang, and `status` is healthy, if one node's large GETs stall

**Found by** a tester of the latest fixes, a model.

**How it showed.** One node of six loses the large packets that come from the bucket. Its pulses and its reads of the configuration pass. Cold reads of its files that had flushed overwrites waited for the 60 s that the fault lasted. Other cold reads that met it took up to 6 s. No read failed or was wrong.

**Cause,** by reading. Only failing PUTs make a node probe its way to the bucket, so it keeps its shards. An owner that puts a layered chunk together repeats its own GETs without end.

**Fix.** None, and none was built: it was found too late to try one.

**Passed over.** Letting a GET that times out start the probe of 64 KiB. Pulses pass on every node, so a fault of large GETs that all share would put sound nodes out, as in [E12](E12-a-shared-proxy-herds-all-shards.md). It needs that fix's witness, for reads, and must tell a stall from a thin link, as [E16](E16-large-puts-that-stall.md) must.

**Test.** `simulation.TestColdReadsGoOnThoughOneNodesLargeGetsStall`, which is expected to fail.
