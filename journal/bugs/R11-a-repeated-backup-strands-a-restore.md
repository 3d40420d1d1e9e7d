# A repeated backup kept an interrupted restore from going on

**Found by** a tester, a model.

**How it showed.** `backup --snapshot` was repeated between two attempts at a restore. The second attempt refused its target.

**Cause.** The restore knew its source by the checkpoints, which the repeat had replaced. Objects that only the replaced catalog listed were never pruned either.

**Fix.** A backup is known by its tree, its snapshot and its name. A catalog is copied to `expired/` before it is replaced.

**Cost.** A restore from a backup that 0.4.0 has begun must be finished by 0.4.0, or begun again.

**Tests.** `restore.TestARestoreGoesOnThoughItsBackupHasBeenRepeated`, seen to fail without the fix.
