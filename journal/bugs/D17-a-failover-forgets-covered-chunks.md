# D17: a failover just after snapshots are deleted leaves overwritten bytes

**Open.** Found by the developer who fixed [D12](D12-deleted-snapshots-leave-overwritten-bytes.md), a model.

**How it shows.** A file that was overwritten in pieces between the snapshots keeps up to twice its size in the bucket, until it is written again or removed.

**Cause.** The list of chunks to write afresh is only in the owner's memory, and the marks from which it was made are gone by then.

**What is left to try.** Keep the list as rows of the shard. That needs a new class of key, with its fate in a backup, a salvage and `fsck`. It was not tried.

**Test.** `trees.TestOverwrittenBytesAreFreedThroughAFailover`, which is marked.
