# Q7: writes after mapped stores, and a link, pass a quota

**Found by** a tester, a model.

**How it showed.** After 6 MiB of stores through a mapping, plain writes took a project with a quota of 8 MiB to 13. A file of a removed project could be linked into another, which then held 6 MiB under a quota of 1.

**Cause.** A write-back takes its room without an allowance, so the bank handed that room out again. A link to a file of an ended project only made a claim, and a claim is charged with no allowance.

**Fix.** After a write-back the shard draws on the bank, which so learns its usage. Drawing first was passed over: a write-back that waits for the bank can outlast its lease, and lose stores. The link now gives EXDEV unless the project is being adopted, as for any file from outside.

**Cost.** One look at the account for each write-back in a project. A plain write in the moment before the bank has heard still counts as having come before the stores.

**Test.** `shard.TestStoresThroughAMappingUseUpTheQuota` and `TestAFileOfARemovedProjectIsNotLinkedPastAQuota`.
