# A salvage brought back an older set of locks

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job held `flock` at a checkpoint, and then ended. After a salvage no job on that worker could get the lock. And a worker that had taken a second range after the checkpoint was never told that it was gone: a rival got it, and the first read a record that was half old and half new.

**Cause.** Locks are in the checkpoint. A client learns only whether it has any lock on an inode, so an older set passed for its present one.

**Fix.** A salvage ends every lock of the shard, and the holders get EIO as for any lost lock. It also waits 10 s longer after its fence. A client trusts a lock for that long after an old owner has confirmed it, and could have read under it beside a new holder.

**Tests.** `fsck.TestALockThatHasEndedDoesNotComeBackInASalvage` and `TestALockThatASalvageLosesHasNoSecondHolder`.

**Cost.** Locks are lost even if the disks that are left had every record, since a salvage cannot know that. It takes 10 s longer. A checkpoint whose locks cannot be read now counts as damaged.
