# R23: a snapshot from between two salvages was backed up

**Found by** a model that read the code.

**How it showed.** A snapshot followed a salvage, and a second salvage came before any repair. The backup that [R14](R14-a-backup-before-the-repair.md) refuses was accepted if the snapshot had no flag, as those of 0.4.0 have none, or if the configuration was lost before the watermarks had the snapshot.

**Cause.** Without the flag the guard went by the epoch of the last salvage, which the second one moved past the snapshot.

**Fix.** A salvage and a repair set the flags before they move that epoch. A snapshot that is listed again from its marks alone gets the flag too.

**Tests.** `restore.TestNoSnapshotFromBetweenTwoSalvagesIsBackedUp`, seen to fail in both ways. It stands in for 0.4.0 by clearing the flag.

**Cost.** A sound snapshot of which all record was lost cannot be backed up. It can still be read, cloned and exported.
