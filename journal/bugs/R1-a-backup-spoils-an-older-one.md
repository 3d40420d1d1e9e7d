# A backup put a damaged pack over the target's sound one

**Found by** a tester, a model.

**How it showed.** One bit of a pack flipped in the tree's bucket, and the operator wrote the damaged frame again. `backup --verify` succeeded, and the older backup no longer restored. If the pack was cut short, a plain backup did the same.

**Cause.** Backups borrowed the copying of a restore, whose target is private. Any difference counted as damage of the target, and the source was checked only in the chunks that this snapshot needed.
The reverse also held: a pack that had been sent with damage elsewhere passed by its size in a later backup that needed the damaged part.

**Fix.** The target's copy is judged by its own checksums, and only a pack with no fault replaces it. A faulty pack is sent only with `If-None-Match`, after its key has been noted in `backup/turn`. Every later backup reads such a pack back.
We did not build the merging of two copies that are damaged in different places. The backup then fails, and names the pack.

**Cost.** By count, `--verify` now reads each sound object once where it read it twice. A faulty pack costs two GETs in each backup. Without `--verify`, damage that keeps a target's object at its size still goes unseen.

**Tests.** `restore.TestADamagedPackNeverReplacesASoundOne` and `TestNoBackupCountsOnTheDamagedPartOfAPackThatWasSent`, seen to fail without the fix.
