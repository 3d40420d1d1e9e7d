# A dead serving process's write-back could land on a later one

**Found by** the authors, models, while they wrote the keeper; it stood as a lead until it was staged. The tester of the clients, a model, showed it on real processes within the same hour.

**How it showed.** In the simulated cluster, a process died while two write-backs were held up in the network. Its successor made them again, and then wrote newer bytes. The first copies arrived half a second later, and the file held `21` for `22`. A lock that arrived late was likewise granted to a client that no longer knew of it. On real processes, a remount while the mount's packets were 2 s late undid a later `msync`, and freed a lock that had been taken again, 6 times of 6.

**Cause.** Write-backs and locks had no receipt, because making them twice is harmless. That overlooked order. The second copy had a new ticket, so nothing told the owner that the first was outdated, and a frame is good for 3 s.

**Fix.** Each change with no receipt leaves a trace in the ledger while it is under way: its shard, slot and number. A successor withdraws those tickets, and makes no change on such a shard, nor asks it for its own locks, until the owner has answered or the change is over.

**Test.** `fsclient.TestAPredecessorsWriteBackDoesNotLandOnALaterOne`, its control without the rule, and `TestAPredecessorsLockIsNotGrantedLate`. Both were seen to fail without the withdrawal.

**Cost.** One record in shared memory for each such change, and one commit for each trace after a crash. For 6.2 s the successor gets no leases on attributes or names of those shards. Not measured.

**Passed over.** Having a successor wait out the 3 s needs no record, but would stall every lock after each restart. Having a node drop a client's older connections misses a node that the successor has not reached yet, and that then takes the shard over.
