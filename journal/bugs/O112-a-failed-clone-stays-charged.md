# O112: a clone that failed at a quota left the project nearly full

**Found by** a tester of clones, a model.

**How it showed.** After a clone had been refused, an empty project was charged for 123 of its 150 MiB, and a program's write got EDQUOT.

**Cause.** A file that is large, or on another shard than its new folder, is cloned first and named afterwards. It is charged from the start. Only a write made the client ask for a refund.

**Fix.** `Client.Clone` asks for one whenever it gives up a file that has no name.

**What remains.** If the job's node dies, the files that were under way stay charged until they are purged.

**Found with it.** `shoal clone latest/ new` cloned the symbolic link, so that edits in `new` changed the original. `shoal rm show/.` removed the folder itself. Both are now refused.
By the code, a file that was replaced and purged between its listing and its turn was left out of the clone. Its successor is now cloned. No real cluster was brought to show that.

**Tests.** `trees.TestACloneThatMeetsAQuotaLeavesNoCharge`, `trees.TestAPathThatEndsInASlashOrADotIsNotMistaken` and `trees.TestASlowCloneKeepsAFileThatIsRepublishedMeanwhile`.
Each was seen to fail without its fix, the first in 7 runs of 10.
