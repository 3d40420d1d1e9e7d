# After an interrupted salvage and a lost configuration, the repeat gives a false time (open)

**Found by** a tester of the fixes to the salvage, a model.

**How it showed.** `salvage --accept-loss` was killed after it had stored its checkpoints and before its report. `config/current` was then deleted. The repeat gave a time after a frame that was gone, and listed no damaged file, though a log was cut.

**Cause.** Only the configuration tells which objects are from an unfinished salvage. Without it, that salvage's seal passes for an owner's, and its note has the time at which it was written. [O48](O48-a-salvage-brings-back-old-locks.md) has made the window about 13 s, where it was 3.

**Fix.** None was built, for lack of time. The design to try is to note the salvage's own bound in its seals. That time also tells a seal from one of a run that a restore has undone, so it needs the restore tests and the simulator's seeds. It would not list the files again, though `fsck` names them.

**Test.** `fsck.TestAnInterruptedSalvageGivesATrueTimeThoughTheConfigurationIsThenLost` is expected to fail.
