# O116: an expired admin credential stops the cluster

**Found by** a tester, a model.

**How it showed.** With `--bucket`, `stop`, `node drain` and `credential revoke` succeeded. `status` called every node down, and `salvage` advised `--accept-loss`.

**Cause.** A command took the nodes' refusals for silence, and went to the bucket. There it checked for revocation, and not for expiry.

**Fix.** It makes the nodes' own check as it loads the credential, and again whenever it turns to the bucket, since an autoscaler outlives its credential.

**Cost.** A command now also goes by its own machine's calendar clock.

**Test.** `admin.TestAnExpiredAdminCommandsNothingThroughTheBucket`.
