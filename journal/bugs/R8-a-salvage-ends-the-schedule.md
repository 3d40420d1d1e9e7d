# A salvage without the configuration ended the schedule of snapshots in silence

**Found by** a tester, a model.

**How it showed.** No snapshot was taken again, the old ones never expired, and the status was healthy. If the watermarks were lost too, so were ACLs, the audit log and evictions.

**Cause.** The new configuration was built from a list that was written by hand.

**Fix.** The watermarks also copy the snapshots' list, the schedule and the slowings. A command that changes a setting or an eviction also stores the spare under `history/`, from which a salvage without the watermarks takes them. If that is gone too, the report says what to set again.

**Cost.** By count, one more GET for such a command, and a GET and a PUT if it changes something. The watermarks grow by about 60 bytes for each snapshot, before compression.

**Tests.** `fsck.TestASalvageWithoutTheConfigurationKeepsTheSettings` and `restore.TestEachFieldOfTheConfigurationHasAFate`, seen to fail without the fix. The second, and `namespace.TestEachClassOfKeysHasAFate`, also fail for a new field or class with no stated fate.
