# A node whose large PUTs stall is relieved late, or never

**Found by** a tester of the latest fixes, a model.

**How it showed.** One node's route to the bucket drops large packets, or its proxy takes a large body and never answers. Pulses and GETs pass. Its shards do not flush, the journals fill, and large writes wait. Before [E12's last fix](E12-a-shared-proxy-herds-all-shards.md) the node that lost packets was relieved after 380 s, and with it never.

**Cause.** A stall looks like a thin link, which is no fault. So each try of the PUT gets twice the time, and nothing is probed until five have failed. A large probe that times out then passes. E12's fix had also dropped the probe of 64 KiB that went before it.

**Fix.** A GET or PUT that is overdue, by 2 s and 0.25 s for each MiB, starts a probe. It stores and reads back one byte, and then sizes that rise fourfold up to that of the request. Each gets 16 times as long as the one before took, and at least 3 s.
On a thin or busy link the time grows with the size, so all pass, or the probe ends early because they are too slow to judge. At a stall it jumps. The node is barred if one size stalls four times, and in between [a witness](E12-a-shared-proxy-herds-all-shards.md) passes it three times in half of that time.
With six real nodes, a flush that waited for such a proxy ended after 16 s. A node with a link of 1 MB/s, full of flushes, was not blamed.

**Tests.** `simulation.TestANodeWhoseProxyNeverAnswersLargePutsGivesUpItsShards` and `probe.TestANodeIsBarredIfItsProxyNeverAnswersLargePuts`, both seen to fail without the fix, and `probe.TestAnOverdueRequestBarsANodeOnlyIfItsSizeStallsThereAlone`.

**Cost.** While a request is overdue, its node sends and fetches up to 4/3 of its size every 20 s. One appended field in a call between nodes. Relief takes 15 to 40 s, and does not come on a route where the size before the stall takes over 1.25 s.

**What failed.** The first fix let a large probe that timed out pass if one of 64 KiB was then stored. Relief took 7 minutes, and never came if 64 KiB passed.
The rising sizes at first barred a node that failed even one byte. That is an outage, and the bar outlasted it, as `node.TestAnOutageOfTheBucketIsBlamedOnNoNode` showed.

**Passed over.** Blaming a node if the witness stores that size in a quarter of the time. A sound node whose link is full of flushes, as after an outage, would meet that, and its relief would add to the flushes.
