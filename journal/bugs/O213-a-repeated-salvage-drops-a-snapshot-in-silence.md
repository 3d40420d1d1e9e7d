# O213: a repeated salvage dropped a snapshot without naming it

**Found by** a tester, a model.

**How it showed.** The journals and the configuration were lost, with a snapshot that had not reached the bucket. The salvage was interrupted and repeated, and neither report named the snapshot.

**Cause.** The first run stored a configuration with no snapshots. The repeat read the watermarks' list only if the configuration was missing.

**Fix.** The new configuration has the watermarks' list until the salvage finishes, and the marks replace it only then. The report goes by both lists.
The first idea was only to read the watermarks again. But nodes that are started between the two runs overwrite those from the new configuration.

**Cost.** None.

**Test.** `fsck.TestARepeatedSalvageNamesTheSnapshotsThatItGivesUp`, with and without nodes in between.
