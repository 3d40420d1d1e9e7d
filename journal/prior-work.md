# What we take from prior work

Each row names a source, what Shoal takes from it, and where Shoal differs.

| from | what | where we differ |
| --- | --- | --- |
| Gray and Cheriton's leases | A change waits until each holder has agreed or its term has run out. | |
| Volume leases (Yin and others) | Long leases on objects count only under one short lease, so one heartbeat renews them all. | The volume is a shard, and the leases move with it. |
| Chubby | Absent names are cached, and revocations ride on a long poll. | A new Chubby master has every client flush its cache. Our handoff revokes nothing. |
| BookKeeper | Fence enough replicas to meet every commit quorum; a replica that may have lost data says "unknown", never "absent". | We treat every restart as a possible loss, which also covers a disk restored from a snapshot. |
| Vertical Paxos, Delos | A log is a chain of sealable segments, and agreement lives in one versioned register. | The register is an object in the bucket. |
| CockroachDB's leader leases | An owner's lease rests on the replicas that it writes to, so one cut off from them loses its shards. | |
| Frangipani | Any node can recover another's log. | Its storage could still accept a late write. Our replicas refuse one. |
| NFS 4.1 | Slots with sequence numbers bound what exactly-once must remember. | Slots are in the shard's log, and there is no grace period. |
| Memcache at Facebook | Merge misses, cancel a fill that an invalidation overtakes, and warm a cold cache from a warm one. | Chunk names never change their bytes, so warming needs no hold-off. |
| JuiceFS cache groups, Snowflake | A new node forwards misses to the previous holder, and nothing is copied up front. | |
| Centrifuge, Slicer | Ownership is an explicit table, balanced off the request path. | |

None of these hands clients' read leases to a new server linearizably. [Read leases](read-leases.md) records how that part was decided.
