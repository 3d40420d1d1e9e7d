# A resumed check misses damage from after its interruption (open)

**Found by** a model, as a lead in the operator's tools.

**How it showed.** `fsck --resume` is interrupted, and a pack of a shard that it has checked is damaged. The same command then says that nothing is wrong, however much later it runs.

**Cause.** A kept result stands for its shard, and has no age.

**Fix.** None was built. Only reading a pack again shows damage, and not doing so is what the flag is for. Any long check has the same gap, for as long as it runs.

| Passed over | Why |
| --- | --- |
| Let results expire | It narrows the gap, and a large tree that is checked for a few hours each night would never be finished |
| Keep only the packs' results, and check metadata again | It would notice a salvage in between, but no damaged pack, and `--skip-data` could not be resumed at all |

**Test.** `fsck.TestAResumedCheckSeesDamageFromAfterItsInterruption` is expected to fail.
