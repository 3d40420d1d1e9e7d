# After a salvage, a mount kept a lost size

**Found by** the tester of the operator's tools, a model.

**How it showed.** A truncation was lost with the journals. On a mount that had stayed, copies came out at 1,000 of 100,000 bytes, and a write at the end overwrote flushed bytes.

**Cause.** A mount takes a size only from a version above the one that it knows. A file whose later changes left no trace went back to a lower one.

**Fix.** A shard shows no inode at a version below the position of its last salvage, which is above all that was lost.

**Test.** `fsck.TestNoVersionGoesBackInASalvage`.

**Cost.** Two comparisons for each inode that is read.

**Passed over.** Having clients forget a shard's versions when a grant shows a new salvage. Each cache that goes by versions, in the client and in the mount, would need its own code for that. Rewriting every inode would make the salvage as slow as the shard is large.
