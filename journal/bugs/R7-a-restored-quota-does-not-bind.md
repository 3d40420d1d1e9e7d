# A restored or salvaged tree had a project that counted nothing, or a quota that bound nothing

**Found by** a tester, a model.

**How it showed.** A folder became a project after the snapshot that was backed up. In the restored tree `project create` succeeded, and counted nothing. A quota that was set during a backup was listed, and passed fourfold.
The manual also admitted that a salvage could make a shard forget its share of a quota.

**Cause.** Inodes come from the snapshot, but accounts from each shard's own later checkpoint. A shard that had not heard of the quota never asked the bank, and so never set off the recall that would have told it.

**Fix.** A project exists only if its top folder is tagged, and a restore keeps only such projects' quotas. A restored or salvaged shard gives up its allowances, and from then on asks the bank for every project.
A recall at the bank's start was passed over. Writes could outrun it, and a bank does not know that another shard was salvaged.

**Cost.** Reasoned, not measured: one call to the bank for each project and shard, and one recall for each project. That call waits while the bank's shard is not served, even without a quota.

**Tests.** `restore.TestAFolderThatBecameAProjectAfterTheSnapshotCanBecomeOneAgain`, `TestAQuotaThatIsSetDuringABackupBindsInTheRestoredTree` and `TestAQuotaBindsTheShardsThatASalvageHasMadeForgetIt`, seen to fail without the fix.
