# A slow route to the bucket, or a link that loses some packets, goes unnamed

**Found by** the documents of 0.2.0, which admit it.

**How it showed.** A node whose requests to the bucket each take 1.5 s longer keeps its shards, and `shoal status` names nothing. With real processes, a node that lost a fifth of its incoming packets was named after about a minute, and one that lost a tenth not in 70 s. The longest calls were 2.0 s and 0.9 s, and none failed.

**Cause.** The bucket was judged only by requests that fail or are [2 s overdue](B5-nodes-without-the-bucket-hold-calls-up.md). A link is judged by how long its echoes take, and TCP mends most single losses within a round trip.

**Fix, for routes of over 1 s.** The nodes' pulses are [compared](E10-one-nodes-proxy-stops-all-frames.md).

**Fix, for milder routes.** `shoal status` names a node whose quickest pulse takes 250 ms, and twice the typical node's slowest. That moves no shard, so a false name costs only a look.

**What is left.** The lossy link. Such a node costs time, and no answer is wrong. The planner's floor is high on purpose: a node's own flushes fill its link and delay its pulses, and a wrong verdict would move shards just when the bucket has least to spare.

**Test.** `simulation.TestANodeWithASlightlySlowRouteToTheBucketIsNamed`. The simulated network has no loss short of a cut, so the marked `TestANodeWhoseLinkLosesSomePacketsIsNamed` stands in for it with the delays of retransmissions.
