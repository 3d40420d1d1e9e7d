# A salvage brought a revoked credential back

**Found by** the tester of the operator's tools, a model.

**How it showed.** A credential was revoked while the cluster was stopped, and the configuration was then deleted. After the salvage the credential mounted the tree.

**Cause.** Only a running planner copied the list into the watermarks.

**Fix.** `revoke` and `evict` return only once that copy is stored, whether a node or the command writes it. No writer replaces the lists by those of an earlier epoch.

**Test.** `fsck.TestANewConfigurationHasEveryRevocation`.

**Cost.** A GET and a PUT for each such command.

**Left.** Restoring a backup also restores its list. The steps say to revoke again.
