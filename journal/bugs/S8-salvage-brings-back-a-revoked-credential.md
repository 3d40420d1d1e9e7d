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

**Left (open).** A backup that is restored to an empty bucket has its own list. Nothing else of the cluster exists then: journals are emptied, and a credential holds no list. A copy beside the authority's key would be on one operator's machine, and `shoal start` need not run there. So no fix is possible within the bucket. `admin.TestARevocationOutlivesARestoreThatDeletesAllElse` is marked as failing.
