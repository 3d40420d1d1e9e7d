# A salvage brought a revoked credential back

**Found by** the tester of the operator's tools, a model.

**How it showed.** A credential was revoked while the cluster was stopped, and the configuration was then deleted. After the salvage the credential mounted the tree.

**Cause.** Only a running planner copied the list into the watermarks.

**Fix.** `revoke` and `evict` return only once that copy is stored, whether a node or the command writes it. No writer replaces the lists by those of an earlier epoch.

**Test.** `fsck.TestANewConfigurationHasEveryRevocation`.

**Cost.** A GET and a PUT for each such command.

**A restore did the same.** It put the backup's list back, and only a step in the manual said to revoke again. Each list now also goes into an object of the [history](O27-salvage-with-no-lineage.md), whose name no backup from before has. `shoal start` adds all that it finds there, and refuses an admin among them. So does a salvage that has no configuration. Test: `admin.TestARevocationOutlivesARestore`.

That made the command slower than the nodes' refusal, and showed that an admin who revoked their own credential could be told that it had failed. The command now finishes that case through the bucket (`admin.TestARevokedAdminCommandsNothingThroughTheBucket`).

At first `start` read the history only from the backup's own life on. A tester, a model, revoked while an older backup was in place, and lost that. It now reads all of it (`admin.TestARevocationOutlivesAChangeOfBackups`). The same tester found that the join which upgrades a crashed tree took no revocation from the history. It now does (`admin.TestACrashedTreeThatIsUpgradedTwiceKeepsItsRunsApart`).

**A restore to an empty bucket** has only the backup's list. Journals are emptied for a restore, and caches may be lost, so no node's disk can be asked. The one thing that the manual has an operator keep is the credentials' folder. So `revoke` appends to a list beside the admin credential, and `shoal start` refuses a bucket at rest that lacks any of it. Test: `revoked.txtar` in `cli.TestScripts`.

`start` does not revoke them by itself. A drill's copy is the same cluster, so a revocation that was only rehearsed would shut the farm out at the next real start, for good.

**Left at the time.** A `start` from another folder has no list, and a backup of a stop by a signal needs no `start`. Nothing that such a cluster can read has changed since the backup. Only refusing every earlier credential after each restore would close that, and the cluster cannot even tell that there was one. `admin.TestARevocationOutlivesARestoreThatDeletesAllElse` was marked as failing.

**Closed** by [restoring to a new prefix](../restore.md), which replaced the procedure above and its tests. A restore now makes a new authority, so no earlier credential works. `shoal start` no longer reads the list beside the credential, which only `issue` still uses. Test: `restore.TestNoOldCredentialOrClientReachesARestoredTree`.
