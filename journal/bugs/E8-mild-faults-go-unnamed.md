# A slow route to the bucket, or a link that loses some packets, goes unnamed

**Found by** the documents of 0.2.0, which admit it.

**How it showed.** A node whose requests to the bucket each take 1.5 s longer keeps its shards, and `shoal status` names nothing. With real processes, a node that lost a fifth of its incoming packets was named after about a minute, and one that lost a tenth not in 70 s. The longest calls were 2.0 s and 0.9 s, and none failed.

**Cause.** The bucket was judged only by requests that fail or are [2 s overdue](B5-nodes-without-the-bucket-hold-calls-up.md). A link is judged by how long its echoes take, and TCP mends most single losses within a round trip.

**Fix, for routes of over 1 s.** The nodes' pulses are [compared](E10-one-nodes-proxy-stops-all-frames.md).

**Fix, for milder routes.** `shoal status` names a node whose quickest pulse takes 250 ms, and twice the typical node's slowest. That moves no shard, so a false name costs only a look.

**Fix, for lossy links.** Each probe carries TCP's counts of the packets that were sent and resent to its peer. `shoal status` names a node if a twentieth are resent between it and several others, while the rest are sound.
No shard moves for that, since a full link drops packets too.

| Sign | On six real nodes |
| --- | --- |
| Echoes that come 150 ms late | It missed a loss of 10%, at which only one echo of all was so late. It also named a sound node on a starved core. |
| **TCP's counts** | It named the node in 7 of 7 looks at a loss of 10%, and in 1 of 7 at 3%. It named none before the fault or after it. |

**Cost.** Each probe makes a system call for each connection to its peer, and has two more fields, which older nodes skip. That was not timed.

**Tests.** `simulation.TestANodeWithASlightlySlowRouteToTheBucketIsNamed`, `admin.TestOnlyTheNodeWhosePacketsAreSentTwiceIsNamed` and `wire.TestEachPacketIsCountedOnce`.
`TestANodeWhoseLinkLosesSomePacketsIsNamed` has its delays on a beat that no probe meets, and fails without this fix. Its network now also counts those packets as resent, as TCP would.
For a time its delays were shuffled instead. The planner then relieves the node, also without this fix, so that proved nothing of it. That workload stays as `TestANodeWhoseLinkDelaysSomePacketsIsNamed`.
A reviewer, a model, found that no test then led from a socket to the status, or saw a repeat counted. `simulation.TestANodeWhoseLostPacketsDelayNothingIsNamed` and `wire.TestAPacketThatIsSentAgainIsCounted` now do.
The first fails without the diagnosis, and without the node's part. The second fails if the kernel's count is ignored.
