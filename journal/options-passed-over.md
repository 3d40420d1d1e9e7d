# Options passed over on paper

These were weighed on paper before any code existed. None of the losers was built, so there are no numbers for them
unless a row says so. The safety rules of segments and leases came from an explicit-state model of one shard (three
replicas, up to three epochs, one caching client; 2 to 139 million states a search), in which leaving out any one rule
gave a schedule that loses a write or reads a stale one.

| decision | chosen | passed over | why |
| --- | --- | --- | --- |
| where the configuration lives | one object in the bucket, by conditional PUT | embedded etcd | A second membership to resize between 6 and 60 nodes, with its own old-disk problem, and leases that stretch on each election, which is just when a zone has been lost. The price of our choice: scaling waits while the bucket is down, and failover then needs [dormant successors](dormant-successors.md). |
| where an owner's lease comes from | the journal replicas that it writes to | a central heartbeat | An owner cut off from its replicas but still heard would keep its shards for ever. |
| a disk that may be old | a restarted replica never vouches for the end of the log | a high-water mark recorded in the configuration | The model lost a write to a snapshot newer than the mark. |
| keeping cached data fresh | chunk names that never change their bytes | a lease on every cached block | One republish would send an invalidation to every cache node, and a sleeping node would miss it. |
| metadata at rest | sorted runs in the bucket | a local database on each node | Every move of a shard would copy its cold set. |
| what moves in a resize | authority and holder sets | data | 6 -> 60 moves 90% of the shards. Copying 36 TB out of six nodes at 1 GB/s each takes 100 minutes. |
| when a write is safe | when `write` returns | at `fsync` or `close` | The render tools that were traced never call `fsync`. |
| transport | our own framing | gRPC | A trial gave 2.5 to 5 times the calls for each second of server CPU. See [wire.md](wire.md). |
