# A node that carried no data kept its shards, and `status` hung on it

**Found by** the review of 0.2.0, by a model.

**How it showed.** A path passed small packets and lost large ones. Once a third of the nodes were out, such a node was not relieved, and writes to its shards waited for good. `status` picked it to ask, and said that no node answers.

**Cause.** Heartbeats were small, so the node kept its leases, and only relief could move its shards. Relief has a cap. A command chose its node by a small message too.

**Fix.** Each heartbeat and its answer carry 10 KiB, so such a node is simply cut off. A command's first message to a node, and the answer, are as large.

**Test.** `simulation.TestANodeThatCarriesNoDataIsRelievedHoweverManyAreOut` and `TestStatusAsksAnotherNodeIfTheFirstHalfWorks`.

**Cost.** Traffic, by arithmetic and not measured. A node beats each peer that its logs use every 0.3 s, and each other one every 0.9 s. Among 60 nodes with 256 shards it sends about 1.7 MB/s, and 3.2 MB/s if every pair shares a log. That is 100 to 190 MB/s in all, three quarters or more of it between zones, where a cloud charges for it. It grows with the square of the nodes: six send 2 MB/s in all. Padding only the heartbeats that renew a lease would save two thirds, but a sound node could then have more broken links than the faulty one, and be blamed.

**What failed, or was passed over.** With larger heartbeats ahead of them, polls from other zones reached a stuttering node after its own zone's, and it said that it was out of touch. A poll now counts for 1.5 s in that reply.
