# `status` said that failover waits for the bucket, when one node's proxy was at fault

**Found by** a tester of the latest fixes, a model, as a lead.

**How it showed.** The proxy of a zone with two of four nodes answers 503 to everything. One node was relieved, and the other gave up its shards. `shoal status` then said "failover and scaling wait for the bucket", which was false, and did not point to that node's proxy.

**Cause.** Any node's trouble with the bucket counted as the cluster's, unless the node had been taken out of service for it. Only a third of the nodes can be.

**Fix.** It does not count if all of the node's last pulses have failed while another node's have all been stored. `status` then names the node and the cure.

**Test.** `simulation.TestAZoneOfHalfTheNodesGivesUpItsShardsIfItsProxyRefusesAll`, seen to fail without the fix.

**Cost.** None. For the 12 s that six pulses take, the old line can still show.
