# After a salvage, an open removed file gave old bytes

It was a cost of the fix of [O55](O55-a-removed-file-comes-back-without-its-bytes.md).

**Found by** a tester of that fix, a model. The tester of the last fixes, also a model, showed that half of it remains.

**How it showed.** A job overwrote its removed scratch file, all journals were lost, and the checkpoint of an unrelated shard could not be read. After the salvage the job read the old bytes, in 3 runs of 3. Before O55's fix, and with that shard readable, it got EIO.

**Cause.** A file without a link may get a name back from another shard. A salvage that cannot search them all treats it as named: it undoes the lost write, and keeps the flushed bytes. The search also gives up after two minutes, which a large tree would pass.

**What was tried.** The file is now listed, and counts for the salvage's time. Making its chunk unreadable again would destroy flushed bytes that a name may lead to, which was O55 and is worse.

**Fix.** From level 4 the inode has the position at which a salvage undid a write. A descriptor that was opened at an earlier version gets EIO from each read, and a new one reads the flushed bytes. The client makes the check, since most reads never reach the owner. A mount keeps each handle's version for its successor. Pages in the kernel escape the check: [O73](O73-an-old-reader-gets-a-new-readers-pages.md).

**Tests.** `fsck.TestASalvageThatCannotSearchEveryShardGivesNoOldBytesOfAnOpenFile` and `TestADescriptorFromBeforeASalvageReadsNoFileInWhichItUndidAWrite`. The first used to open the file afresh after the salvage, which must read the flushed bytes. It now keeps the job's descriptor.
