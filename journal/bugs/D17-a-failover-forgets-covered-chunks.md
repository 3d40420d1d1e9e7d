# D17: a failover just after snapshots were deleted left overwritten bytes

Found by the developer who fixed [D12](D12-deleted-snapshots-leave-overwritten-bytes.md), a model.

**How it shows.** A file that was overwritten in pieces between the snapshots keeps up to twice its size in the bucket, until it is written again or removed.

**Cause.** The list of chunks to write afresh is only in the owner's memory, and the marks from which it was made are gone by then.

**Fix.** The record that drops a past version also widens a range of inode numbers in the shard's summary, which is cleared once the chunks are written afresh. An owner that inherits a range searches it once.
Keeping the list as rows would have needed a new class of key, with its fate in a backup, a salvage and `fsck`.

**Cost.** One more record for each deletion. After such a failover, the new owner reads the rows of all chunks in the range. That was not timed.

**Test.** `trees.TestOverwrittenBytesAreFreedThroughAFailover`, which was marked.
