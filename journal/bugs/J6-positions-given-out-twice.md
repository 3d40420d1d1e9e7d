# After two disks went back, a new file showed another file's bytes

**Found by** the review of 0.2.0, by a model.

**How it showed.** Two disks came back without their last records, which the third never had. Nothing can bring those back. But the next file got the lost one's inode number, and a reader that had cached the lost file gave its bytes for the new one.

**Cause.** Positions are inode numbers, versions and the names of chunks, and a takeover went on from the end of what it found.

**Fix.** A takeover for which no replica has vouched takes no changes, and says so in its start record, so that a later takeover inherits that. The planner at once hands the shard to the same owner, and that handoff skips 2^26 positions. The skip is a link without a segment, which a replay and a salvage step over.

**Test.** `simulation.TestAFileMadeAfterTwoDisksWentBackHasItsOwnBytes`, with and without the rule, and `journal.TestALogSkipsOnceAfterAnUnvouchedTakeover`.

**Cost.** After a power cut, or the restart of two nodes that share a shard, writes wait for one more epoch: a tick of the planner and a PUT. Inode numbers of that shard then need more than 32 bits, as they did after a million records anyway. A field in the start record and in a report. The lost writes stay lost, and unseen.

**What failed, or was passed over.** At first an idle shard checkpointed past the skip without writing a run, and so without a seal. A tester of the fixes, a model, showed that a later salvage then missed a checkpoint, and refused shards that had never been written. Such a checkpoint now writes the shard's counts again (`fsck.TestASalvageMissesNoCheckpointAfterAnEarlierPowerCut`). Flushing everything and raising the shard's base, as a salvage does, needs no gap in the log, but would keep writers waiting for the whole flush after each power cut. A gap inside a segment would reach the volume's index, the owner's window and every fetch. A stride could repeat if the disks went back twice, but the skipping segment is then recorded as started and has no start record, which strands the shard. That leaves the quarter of a second before it is recorded.
