# Deleting many snapshots at once slowed changes for minutes

**Fixed.**

**Found by** a tester of snapshots, a model.

**How it showed.** One command deleted 1,018 of 1,024 snapshots, on three nodes with 1,024 shards that shared four busy cores. Each node then used a core for over two minutes, and a mount made about two files a second.

**Cause.** A shard removed each mark in a record of its own, and read all its marks for each. That was a million records and half a billion rows, inside the commit pipeline. The scans took 76% of a node's time.

**Fix.** The record that drops the marks notes the kept mark before each. The later records read only a mark and the next. Marks that no change has followed share a record.

**Test.** `namespace.TestDeletingManySnapshotsTakesLinearWork`.

| Passed over | Why |
| --- | --- |
| Clear a run of adjacent marks as one range | Deleting every second snapshot would stay quadratic |
