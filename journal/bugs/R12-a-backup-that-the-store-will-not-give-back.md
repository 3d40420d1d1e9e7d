# A backup could rest on archived objects, or on the tree's own key

**Found by** a reviewer, a model, who read the code.

**How it showed.** It was shown only against a stand-in, and not at Amazon. A backup succeeded though a lifecycle rule had archived the target's packs. It also asked the target to encrypt with the tree's KMS key, and repeated a refusal by KMS for ever.

**Cause.** Listings dropped the storage class. `--sse-key` was passed on to the target. Of KMS's errors, only throttling was known.

**Fix.** An object in `GLACIER` or `DEEP_ARCHIVE` counts as absent, and is sent again. The target has `--to-sse` and `--to-sse-key`. A missing or disabled key counts as a refusal.

**Cost.** With an archiving rule, each backup sends again what the rule has taken. A listing does not show the optional archive tiers of `INTELLIGENT_TIERING`, so only `--verify` finds those.

**Tests.** `restore.TestABackupSendsArchivedObjectsAgain`, seen to fail without the fix, `bucket.TestS3ExplainsRefusalsAndNeverRetries`, and the script `restore`.
