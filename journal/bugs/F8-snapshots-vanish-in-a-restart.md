# F8: `.snapshots` was empty while a mount restarted

**Found by** a tester, a model.

**How it showed.** During `shoal remount`, `.snapshots` listed as empty, and its files gave ENOENT.

**Cause.** A successor serves before any node has answered. It took the cluster's level for zero until then, and so for one without snapshots.

**Fix.** `Client.Offers` waits for the first routing table. The other uses of the level in a mount were read: each follows an answer, or chooses between two ways that are both right.

**Cost.** Such a call waits for the cluster, as any other does.

**Test.** `fsclient.TestASuccessorKnowsOfSnapshotsFromItsStart`, which fails without the fix.
