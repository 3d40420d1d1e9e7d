# One removed temporary file made a salvage destroy a flushed snapshot

**Found by** a tester, a model.

**How it showed.** A file was written and removed before a snapshot, and the journals were lost 20 s later. The salvage vouched for a time after the snapshot, and said nothing of it. All its frames then gave EIO.

**Cause.** Flushes spare removed files, and the salvage dropped every mark after the oldest write that was not flushed. It did so even if a journal still had every byte.

**Fix.** A mark is dropped only if a file that had a name then needs a lost record, or if a transaction from before it is unfinished. The salvage packs past versions as an owner does, and its report names each snapshot that it gives up.
We first packed the removed file's past version as unreadable, and `fsck` then reported damage for as long as the snapshot lasted. Such versions are now dropped.
The time that a salvage gives is that of changes to files. A snapshot from a few seconds before it can still be lost with the journals that had its marks, and the report says so.

**Cost.** Reasoned, not measured: one look-up for each unflushed chunk and each mark after it.

**Tests.** `fsck.TestARemovedFileCostsASalvageNoSnapshot` and `TestASalvageKeepsTheSnapshotsThatAJournalHas`, seen to fail without the fix. The disaster seeds demand that each incomplete snapshot was named.
