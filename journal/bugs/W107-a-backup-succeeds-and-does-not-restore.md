# W107: a repeated backup could succeed, prune, and not restore

**Found by** a reader of the journal, a model.

**How it showed.** By reading, a row that points into a pack whose index lacks its inode passed a repeat once that pack was lost, where 0.5.0 refused. A test showed the simpler half: with one old run spoiled in the target, each later backup succeeded, and none could be restored.

**Cause.** [A quick repeat](../quick-backups.md) extracted only the inodes that the packs' indexes named. No release read the target's old runs without `--verify`.

**Fix.** The quick repeat is deleted, with about 450 lines, so each backup extracts everything as 0.5.0 did. Each also checks the target's copy of every run, and replaces a damaged one.

**Options.** To read a shard whole only once a pack has left its list would close the gap too, but that was 9 to 12 shards of 16 after ordinary changes.

**What remains.** Flipped bits in an old pack of the target are found only by `--verify`, since nothing short of reading all the files' bytes can show them.

**Cost.** A repeat decodes as much as a first backup again. It also fetches each run from the target. For 4 million files that took 22 s in place of 10, and [now takes 13](../winning-back.md#a-repeated-backup).

**Tests.** `restore.TestARepeatMendsARunThatOnlyTheTargetHasSpoiled`, which fails without its rule. The quick repeat's traps stay as tests of the whole extraction. The faulty row was not staged.
