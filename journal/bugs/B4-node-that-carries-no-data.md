# A node that carried no data kept its shards, and `status` hung on it

**Found by** the review of 0.2.0, by a model.

**How it showed.** A path passed small packets and lost large ones. Once a third of the nodes were out, such a node was not relieved, and writes to its shards waited for good. `status` picked it to ask, and said that no node answers.

**Cause.** Heartbeats were small, so the node kept its leases, and only relief could move its shards. Relief has a cap. A command chose its node by a small message too.

**Fix.** Each heartbeat and its answer carry 10 KiB, so such a node is simply cut off. A command's first message to a node, and the answer, are as large.

**Test.** `simulation.TestANodeThatCarriesNoDataIsRelievedHoweverManyAreOut` and `TestStatusAsksAnotherNodeIfTheFirstHalfWorks`.

**Cost.** By arithmetic, up to 2 MB/s each way on each of 60 nodes, and in proportion on more.

**What failed, or was passed over.** With larger heartbeats ahead of them, polls from other zones reached a stuttering node after its own zone's, and it said that it was out of touch. A poll now counts for 1.5 s in that reply.
