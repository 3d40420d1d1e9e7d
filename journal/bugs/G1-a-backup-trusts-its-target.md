# A backup succeeded and could not be restored, since it never probed its target

**Found by** a tester, a model.

**How it showed.** The target ignored conditions. A suspended backup went on after a later one had pruned its packs, and was listed. On a store that lists by age, later backups and the restore never ended.

**Cause.** Only `format` and `restore` probed, and the probe did not look at listings.

**Fix.** The probe checks listings too, and [every command that writes](../store-refusals.md#who-probes) runs it first.

**Tests.** `restore.TestNoCommandWritesToAStoreThatFailsTheProbe`, seen to fail without the fix, and `restore.TestOnlyACommandThatMakesATreeNeedsDeletes`.
