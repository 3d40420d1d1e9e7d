# Far workers, or one that may only read, took sound nodes out of service

**Found by** the review of 0.2.0, by a model.

**How it showed.** Workers that were 30 ms from every node alike put several nodes on probation within a minute. One read-only machine did the same on purpose, under two names.

**Cause.** A node's few witnesses were compared with other nodes' few witnesses, so whichever node drew the far ones was an outlier. Any credential's word counted.

**Fix.** A client that finds a node slow at once times two others, and tells the time only if it is eight times both. Timings and detours count against a node only if the credential may write. `status` still names a read-only worker's detour.

**Test.** `simulation.TestFarWorkersPutNoSoundNodeOnProbation`, `shard.TestOneReadOnlyMachineCannotTakeSoundNodesOutOfService` and `planner.TestOnlyWritersDetoursCostANodeItsPlace`.

**Cost.** A far worker sends up to twice the echoes. A node that only read-only workers cannot reach stays in service, and they go round it.

**What failed, or was passed over.** A running baseline for each client would lag by minutes among 4,000 clients, each of which times a node only four times a minute. Counting witnesses by source address would leave one witness for a farm behind NAT, and a writer can do worse than blame a node.
