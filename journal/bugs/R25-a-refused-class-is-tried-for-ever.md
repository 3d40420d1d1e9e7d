# R25: a backup tried a refused storage class without end

**Found by** a model that read the code.

**How it showed.** A backup to a store that refused its packs' class did not end. The same went for a refused size.

**Cause.** It shares the nodes' code for requests, which repeats all but a denial.

**Fix.** A backup and a restore take both refusals for denials, so they end after eight tries and name the cause. Nodes still wait for a cure.

**Tests.** `restore.TestABackupAndARestoreEndIfTheTargetRefusesPacks`, seen to fail without the fix.

**Cost.** None, by reasoning.
