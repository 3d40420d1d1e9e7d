# R21: a repeated backup takes away the way back from an upgrade

**Found by** a tester, a model, on real processes.

**How it showed.** An operator backed up a named snapshot, finalized the upgrade, and repeated the backup with `--verify`. It kept its name, but had the new level, so nodes of 0.4.0 refused its restore.

**Cause.** A repeat stores the shards' present checkpoints, and replaced any catalog of the same snapshot.

**Fix.** It replaces only a catalog of the same level, and otherwise takes the next free name. We passed over a refusal, since that would also bar the mending of the old backup's packs.
A tester then saw `--verify` succeed beside damage to the old backup's own metadata. It now examines that backup as a restore would, and fails if it is not whole.
That tester also saw a further repeat add a third catalog once a later snapshot had been backed up. The search went down from the snapshot's time, and the second catalog's name lay above it. A repeat now looks for its catalog by snapshot and level.

**Cost.** From the code: one more catalog and its metadata, which counts towards `--keep`. A repeat also reads the catalogs of later snapshots.

**Tests.** `restore.TestARepeatAfterAnUpgradeLeavesTheWayBack` and `TestARepeatAfterAnUpgradeAndALaterBackupAddsNoThird`, each seen to fail without the fix.
