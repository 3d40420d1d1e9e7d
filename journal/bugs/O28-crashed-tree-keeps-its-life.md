# A crashed tree that was upgraded twice mixed its two runs

**Found by** a tester of the operator's tools, a model.

**How it showed.** A crashed tree of 0.2.0 was copied with its journals, upgraded, and put back as the changelog says. After a second upgrade, a new mount read the undone run's bytes from the cache disks, in 24 of 24 files that had been rewritten and synced. A later salvage also took the undone run's checkpoints, and dropped flushed files. A mount that stayed wrote into another job's file.

**Cause.** Only a tree at rest began a life. Both runs from the copy so had one cache id, and counted the same positions.

**Fix.** The first node of format 3 always begins a life, and skips the epochs of any undone one that the [history](O27-salvage-with-no-lineage.md) shows. No other node runs then, since the releases refuse each other.

**Test.** `admin.TestACrashedTreeThatIsUpgradedTwiceKeepsItsRunsApart`.

**Cost.** The cache disks start cold after the upgrade of a crashed tree, as they do after that of a stopped one.
