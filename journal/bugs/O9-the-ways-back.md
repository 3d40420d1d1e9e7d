# The documented ways back did not work

**Found by** the review of the code, a model.

**How it showed.** `--start-empty` failed on a shard whose run was damaged and whose seal was sound. A mount got no new routing table after a salvage had made a new configuration. Nodes that the autoscaler had announced did not start a salvaged tree. Shards stayed unserved after disks that had been mounted late were back.

**Cause.** The salvage read the run before it asked whether the shard was to start empty. The new configuration had no earlier lives. The salvage left the list of booting names. The planner declared takeovers that nobody could seal.

**Fix.** Damage that is met anywhere in a shard's salvage now has it start again without checkpoints, if the operator has named it, and otherwise gives that advice. The watermarks carry the lives. The salvage clears the list. The late disks are cured by the planner's rule that a side declares only what it can seal.

**Test.** `fsck.TestStartEmptyGivesUpAShardWhoseOnlyRunIsDamaged`, `TestAMountFollowsTheClusterAfterASalvageHasMadeANewConfiguration`, `TestNodesStartTheClusterAfterASalvageThoughTheAutoscalerHadAnnouncedThem`, `TestTheClusterServesOnceDisksThatWereNotMountedAreBack`.

**Cost.** Up to 4 KiB more in the watermarks.
