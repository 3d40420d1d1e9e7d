# A repeated backup missed damage that both buckets had

**Found by** a tester of backups, a model, with objects that were cut short. Whoever fixed that saw what was left.

**How it showed.** An old run had wrong bytes in the tree's bucket and in the backup's, and the right size in both. A repeat succeeded and pruned, and its restore failed. Release 0.5.0 read every run of the source, and refused. No release had the bug.

**Cause.** [A quick repeat](../quick-backups.md) read no old run.

**Fix.** It fetches and checks every run of the source, and still skips their extraction. Two more cases that 0.5.0 refused were closed with it, and [that entry](../quick-backups.md#as-strict-as-release-050) lists them.

**Our wrong guess** was that reading the old runs would cost the whole gain. It costs 3 s of a gain of 114, since nearly all of the first backup's time goes to decoding.

**What remains.** An old pack with wrong bytes is found only by `--verify` and `fsck`, as in 0.5.0.

**Tests.** `restore.TestARepeatRefusesARunThatBothBucketsHaveSpoiled` and `TestARepeatRefusesARunThatOnlyTheSourceHasSpoiled`, each seen to fail without the fix.
