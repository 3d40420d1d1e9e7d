# P2: a project that was over its quota can fill up to its old size again

**Found by** a tester of projects, a model.

**How it showed.** A project held 3 MiB and got a quota of 1 MiB. Its file was removed, and a write of 2 MiB then succeeded. So a runaway job that was restarted after its output had been cleared was not stopped.

**Cause.** A recall leaves each shard a ceiling of what it holds, and those add up to more than such a quota. A shard kept its allowance up to that ceiling, and each grant gave it the whole ceiling again.
The earlier test lowered a quota and saw a write refused, but removed nothing first.

**Fix.** A new limit ends every allowance. Grants and recalls pass on only as much of a ceiling as fits in the limit beside the other ceilings. Within the limit that is the whole ceiling, as before.

**Test.** `shard.TestAProjectThatWasOverItsQuotaRefillsOnlyUpToIt`.
