# Nodes that had lost the bucket held up a cold `stat`, and a failover

**Found by** the review of the code, a model.

**How it showed.** Cold calls to such an owner took over 10 s. A node that had had no need of the bucket was also given a dead node's shards.

**Cause.** A node found out only by a request of its own, which takes 20 s to fail, and then kept its shards for 10 s more.

**Fix.** Every node reads the configuration every 2 s, and reports a read that is 2 s overdue. It is then given no shard, and does not plan. After 4 s, in which the bucket has answered the planner, it hands its shards off. An outage of the bucket itself so moves nothing.

**Test.** `simulation.TestAColdStatDoesNotWaitLongForAnOwnerThatHasLostTheBucket`, `TestAFailoverIsNotHeldUpByNodesThatHaveLostTheBucket`.

**Cost.** One GET for each node every 2 s. One lost request can cause handoffs that were not needed.

**What failed.** The report alone cured the failover, but 13 of 48 cold calls still took up to 16 s.
