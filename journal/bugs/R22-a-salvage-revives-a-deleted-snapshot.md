# R22: a salvage without the configuration brings back a deleted snapshot

**Found by** a tester, a model, on real processes.

**How it showed.** A snapshot was deleted 20 s before all journals and the configuration were lost. After the salvage it was listed and readable again.

**Cause.** The salvage lists snapshots from the shards' marks, and the removal of those had not been flushed. The watermarks knew of the deletion, but only three fields were taken from them.

**Fix.** The salvage takes all that they say of snapshots, except the list itself.

**Cost.** None.

**Test.** `fsck.TestASalvageWithoutTheConfigurationBringsBackNoDeletedSnapshot` and `restore.TestEachFieldOfTheConfigurationHasAFate`, both seen to fail without the fix.
