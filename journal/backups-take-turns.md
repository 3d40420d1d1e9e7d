# Backups take turns

Backups share the objects of their target, and a prune deletes those that no kept backup lists. [R2](bugs/R2-an-overtaken-backup-succeeds.md) showed a prune deleting what a running backup had passed over.
A command can pause for any time, and a DELETE has no condition, so no lock can keep a late one from landing.

| Option | What came of it |
| --- | --- |
| List the target again before and after the catalog | It was not built. A paused prune can delete after the last listing. |
| A lock with a term | It was not built. It rests on clocks, and makes the repeat of a killed backup wait. |
| Send again whatever an expired catalog lists | It was not built. The late DELETE takes the new copy too. |
| Make late DELETEs harmless | It was chosen. |

An object is in a shard's checkpoints for one unbroken stretch of time. So if an earlier checkpoint has it and a later one does not, no backup that begins afterwards needs it.
It is therefore enough that the backups which finish do not overlap, and that a prune keeps the last of them.

`backup/turn` gives that order, and changes only by conditional PUT. A backup takes it before it pins anything. It changes it again to announce its catalog, to finish, and to retire the names that it prunes. Each step fails if another backup has begun.

The catalog is another object, so its PUT can be late too. Whoever takes the turn from a backup that has announced one fences that PUT. If the catalog is there, it is stored again, which changes its ETag.
Otherwise its name is retired, and no listing shows it even if it lands. We first meant to give each repeat a key of its own, but the prune of 0.4.0 would have left such a catalog listed without its objects.

At first a pruned backup's name stayed retired too. A tester, a model, put such a backup back from the bucket's versions, and the next prune deleted it again. Now only fenced names stay hidden.

Each turn also names its own snapshot. While they shared one name, the same tester saw half of all pairs that started together leave no backup.

A backup of 0.4.0 takes no turn, so do not run one beside a backup of a later release.
