# `shoal du`, `ls` and `cp` suggested `shoal rm`

**Found by** a tester, a model.

**Cause.** Any command within two edits was suggested, and any two letters are within two edits of `rm`.

**Fix.** Only groups and a list of harmless commands are suggested, so a new command is left out until it is listed. A word of under four letters may differ by one edit.

**Tests.** `cli.TestNoMistakeSuggestsADestructiveCommand` and `cli.TestAHarmlessCommandIsSuggested`, both seen to fail without the fix.
