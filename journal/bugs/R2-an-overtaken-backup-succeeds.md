# A backup that another had overtaken succeeded, and could not be restored

**Found by** a tester, a model.

**How it showed.** A slow `backup --keep 1` was overtaken by the next one. Both exited with 0 and were listed, but the first lacked packs.

**Cause.** The second backup ended the first only by deleting its snapshot, which a shard notices only before it is pinned. Its prune then deleted packs that the first had passed over.

**Fix.** Backups [take turns](../backups-take-turns.md) through one object in the target.

**Cost.** By count, a backup with a prune makes 6 more PUTs and about 15 more reads, all small. The target must now honour `If-Match`. A backup with `--snapshot` is now ended by a later one too.

**Tests.** `restore.TestBackupsNeedToTakeTurns` fails without the fix. `TestOverlappingBackupsSpoilNothing` failed in 2 of 16 seeds without it, and in none of 60 with it.
