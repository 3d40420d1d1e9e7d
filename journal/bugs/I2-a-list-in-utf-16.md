# I2: a list in UTF-16 selected the whole tree

**Found by** a tester, a model.

**How it showed.** A list from PowerShell made `--delete` remove unlisted frames, and the command succeeded.

**Cause.** Its NULs were taken for the ends of paths, so the dot of an extension became a path. A carriage return inside a name split it in the same way.

**Fix.** A byte order mark decides the encoding. A list that still falls apart into letters is refused. A carriage return ends a line only before a line feed, or in a list that has none. `shoal warm` shares the code.

**Tests.** `cli.TestAListIsReadAsItWasSavedOrRefused`.

**Cost.** None.
