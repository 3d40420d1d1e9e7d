# After an interrupted salvage and a lost configuration, the repeat gave a false time

**Found by** a tester of the fixes to the salvage, a model.

**How it showed.** `salvage --accept-loss` was killed after it had stored its checkpoints and before its report. `config/current` was then deleted. The repeat gave a time after a frame that was gone, and listed no damaged file, though a log was cut.

**Cause.** Only the configuration tells which objects are from an unfinished salvage. Without it, that salvage's seal passed for an owner's, and its note had the time at which it was written. [O48](O48-a-salvage-brings-back-old-locks.md) has made the window about 13 s, where it was 3.

**Fix.** A salvage's seal notes its bound. A later salvage knows such a seal by the epoch in the shard's summary. Unless the configuration or the watermarks show that it has been in service, the later one gives that bound again, and lists the files that are marked as having lost writes. The format is the same.

Noting the bound is not enough by itself. A salvage's position is above every watermark, so the marks of the lost changes would count as kept.

**Tests.** `fsck.TestAnInterruptedSalvageGivesATrueTimeThoughTheConfigurationIsThenLost` and `TestEachRepeatOfAnInterruptedSalvageGivesItsTimeAndItsFiles`.

**Cost.** Such a repeat reads every inode of the shard. It cannot tell how each file was damaged, or whether the first salvage did without a checkpoint, and says so. If the first one did finish and nothing shows it, the time is earlier than it need be.

**Passed over.** Going back to the checkpoint before the salvage's. That would lose the records that it had taken from journals, which cannot be read without the configuration.

**Not covered.** The seal of a salvage by 0.2.0 has the time of its writing, and is believed.
