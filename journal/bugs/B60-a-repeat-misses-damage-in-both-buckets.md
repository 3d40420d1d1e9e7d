# A repeated backup misses damage that both buckets have (open)

**Found by** a tester of backups, a model, with objects that were cut short. Whoever fixed that saw what was left.

**How it shows.** An old run has wrong bytes in the tree's bucket and in the backup's, and the right size in both. A repeat succeeds and prunes, and its restore fails. Release 0.5.0 read every run of the source, and refused.
The same holds for a pack that has wrong bytes, or has lost less than its index and labels take. There 0.5.0 is no better.

**Cause.** [A quick repeat](../quick-backups.md) reads no old run. The backups that it prunes need the same run, so they could not have been restored whole either. What is lost is the warning.

**What would fix it.** Reading the old runs again costs the whole gain. A repeat could read a share of them each time, which bounds how long the damage stays unseen. That has not been tried.

**Test.** `restore.TestARepeatRefusesARunThatBothBucketsHaveSpoiled`.
