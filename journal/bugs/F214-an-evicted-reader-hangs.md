# F214: an evicted client's reads hung

**Fixed.** Found by a tester, a model, on real processes.

**How it showed.** After an eviction or a revocation, each read of an open file of a snapshot took 60 s to give EACCES. `shoal warm` never ended. The mount's log blamed a shard that does not exist.

**Cause.** The reader of the nodes' caches took a refusal of the client for a failure of one node, and tried again until its 30 s were over. Warming has no such limit. The log took a snapshot's node id for an inode's number.

**Fix.** A refusal is final once no node of a round has answered otherwise. One node's word is not enough, since it may have an old configuration. The read then took 0.1 s, and the command 1 s. The log asks for the real inode, which has no test. It costs nothing.

**Test.** `TestAnEvictedClientsReadFailsAtOnce`.
