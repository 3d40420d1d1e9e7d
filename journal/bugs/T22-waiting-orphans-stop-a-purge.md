# T22: removed files that wait for another shard stop a purge

The fix of [O63](O63-a-saved-file-loses-both-versions.md) widened it from files that a rename has replaced to all removed ones. That fix stays, since O63 lost data and this costs only room.

**Found by** the tester of the last fixes, a model.

**How it showed.** 5,300 files were moved to a folder on another shard, whose PUTs the store then refused. They were removed, and so was an unrelated file of 40 MiB on their own shard. That was still in the bucket after 240 s, in 2 runs of 2. With 1,000 files, with a sound store, or before O63's fix, it was gone within 170 s.

**Cause,** from reading the code. `purgeThrough` gives up once it has passed over 4,096 orphans, and each purge starts at the head of the queue.

**Fix.** A purge goes on from where the last one gave up, and the one after it starts at the head again. One that starts midway forgets nothing of who keeps files, since the orphans before it still need that.

**Cost.** One key in memory for each shard.

The same tester measured O63's cost with no fault, once: 400 files that were moved between shards and then removed took 95 PUTs in place of 31, and left the bucket 15 s later.

**Test.** `shard.TestFilesThatWaitForAThrottledShardKeepNoOtherFromBeingPurged`. It first went by the bucket's size, which the metadata of 5,300 files passes by itself. It now looks for the frame's bytes.
