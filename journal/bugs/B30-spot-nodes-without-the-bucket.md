# B30: cold reads hung while only the spot nodes were refused by the bucket

**Found by** a tester of spot nodes, a model.

**How it showed.** Nine spot nodes got SlowDown to every request, while three steady nodes were served. Jobs that read cold files had not ended after five minutes.

**Cause.** A round of a read tries three nodes, and passes over the zone of one that is late. For some chunks the first node of each zone is a spot node, and every round asked the same three.

**Fix.** After a spot node that is late, the next try goes to a steady node. The longest read of the same jobs then took about 6.5 s.
Half of that is the steady node's own wait for the chunk's holder in its zone.

**Passed over.** Sending all further tries to steady nodes. When the bucket is slow for everybody, that would give the few steady nodes twice as many of the others' fetches.

**What remains.** Each cold chunk waits that long until the spot nodes are mended or drained. `shoal status` names them, but they stay in service.
The same happens if most steady nodes get only SlowDown, which is [B32](B32-most-nodes-get-only-slowdown.md).

**Test.** `cache.TestColdReadsGoOnWhileOnlySteadyNodesGetAnythingFromTheBucket`, seen to fail without the fix.
