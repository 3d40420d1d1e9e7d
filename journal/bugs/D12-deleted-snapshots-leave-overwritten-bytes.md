# D12: deleted snapshots leave nearly twice the files' bytes in the bucket

**Found by** a tester, a model, on real processes.

**How it showed.** Sixteen files of 2 MiB were overwritten in pieces of 128 KiB, with a snapshot after each. Once all snapshots were deleted, the bucket kept 62 MiB for 32 MiB of files.

**Cause.** Each version became a layer. Only a later flush of the chunk weighed what the layers cover, and compaction counts a covered base as live.

**Fix.** When marks are removed, the owner writes afresh each chunk that has lost a past version, shares nothing any more, and stores over an eighth more than its length. The chunk keeps its version, so no cache is outdated.
[D17](D17-a-failover-forgets-covered-chunks.md) covers a failover just then. The chunk of a clone that has never been written stays as it was, and so does one that is mostly a hole.

**Cost.** Each such chunk is read and uploaded once more. That is at most eight times the bytes which it frees.

**Test.** `trees.TestDeletedSnapshotsLeaveNoOverwrittenBytes`.
