# A backup to a full store never ended, and held its snapshot

**Found by** a tester, a model.

**How it showed.** Against MinIO's quota, a backup still repeated its PUTs after 70 s. A wrong KMS key there was reported as a bucket that does not answer.

**Cause.** Only a refused class or size ended a backup's or a restore's PUT. A salvage, a prune and all reads ended for denied keys alone.

**Fix.** [Any refusal that persists](../store-refusals.md#which-answers-are-final) ends a command's request, in the refusal's own words. Nodes wait as before.

**Tests.** `restore.TestAFullStoreEndsEachCommandWithItsCause`, which hangs without the fix, and `restore.TestARestoreEndsIfItsSourceRefusesEveryRead`, seen to fail without it. Also `restore.TestNodesWaitForRoomInAFullStore`, `bucket.TestS3ExplainsRefusalsAndNeverRetries` and the script `minio`.
