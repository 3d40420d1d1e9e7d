# After a salvage, removing one name took a flushed file from its other name

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models.

**How it showed.** A hard link was half lost, which left two names and a count of one. A job removed its own name before the repair, and 22 of 120 textures were gone. `fsck` also passed a wrong count if the file was being written.

**Cause.** Salvaged shards serve before the repair. The repair took the word of an unlinked inode over that of a name, and the purge did not wait for it. `fsck` took any new version of an inode for a change of its names.

**Fix.** No shard purges from when a segment has too few living replicas until a repair has passed, which the configuration records. The repair takes an orphan that has a name out of the queue. An inode notes the last change to its names, and `fsck` compares that alone. The repair passes only once no inode has looked wrong in every round.

**Test.** `fsck.TestRemovingOneNameAfterASalvageSparesTheFlushedFileBehindTheOther`, `TestFsckDoesNotPassAWrongLinkCountBecauseTheFileIsBeingWritten`.

**Cost.** Removed files take up room until `fsck --repair`, and `status` asks for it. Two more fields in an inode.

**Wrong guesses.** Comparing link counts alone misses a rename, which can hide a name from a scan and leaves the count as it was. Having the purge skip an inode that has links again would leave a stale place in the queue, by which a later removal would be purged early. An inode that a purge has begun on is marked, so that it is not revived with holes.
