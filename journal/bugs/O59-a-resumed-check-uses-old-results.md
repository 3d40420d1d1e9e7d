# A resumed check misses damage from after its interruption

**Found by** a model, as a lead in the operator's tools.

**How it showed.** `fsck --resume` is interrupted, and a pack of a shard that it has checked is damaged. The same command then says that nothing is wrong, however much later it runs.

**Cause.** A kept result stands for its shard, and has no age.

**Why it cannot be seen.** Only reading a pack again shows damage, and not doing so is what the flag is for. Any long check has the same gap, for as long as it runs.

**Fix.** The wrong answer was the report, which said that nothing is wrong now. Each kept result now has the time at which its check began, and the report gives the oldest. The command succeeds on kept results only if `--max-age` accepts their age, and otherwise ends with status 3. Older results are checked again. So are those from before a salvage, which each shard's owner is asked about, since a salvage among running nodes leaves the tree in the same life.

| Passed over | Why |
| --- | --- |
| Let results expire by default | A large tree that is checked for a few hours each night would never be finished |
| Keep only the packs' results, and check metadata again | It would notice a salvage in between, but no damaged pack, and `--skip-data` could not be resumed at all |
| Keep the results after status 3, so that the command can be repeated with `--max-age` | A nightly script without the flag would never read anything again |

**Tests.** `fsck.TestAResumedCheckFindsLaterDamageOrSaysThatItIsFromBefore`, `TestAResumedCheckUsesNoResultFromBeforeASalvage` and `cli.TestACheckOnKeptResultsIsNoUnqualifiedSuccess`. They replace a marked test that asked for the impossible.
