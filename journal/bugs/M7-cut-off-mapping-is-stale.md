# A mapping gave old bytes on a mount that was cut off or stopped

**Found by** the review of the code, a model.

**How it showed.** In four ways: a mapping of 4 GiB, a mapping whose file was being truncated, `sendfile` beside an appender, and a mount that had been stopped.

**Cause.** Dropping a million pages takes longer than the margin of 700 ms. A truncation lets no page be written back, so the drop stuck at the first dirty one. A file with an appender kept its old size. An abort drops no page.

**Fix.** A large drop starts up to 450 ms sooner, and runs on up to eight threads. During a truncation each page gets a drop of its own, so a dirty one holds up only itself. The size is raised beside an appender too. A stopping mount drops all pages before it ends the connection.

The first two have bounds, past which the bug remains: what eight threads can drop in about a second, and 1,024 dirty pages. A mapping of 4 GiB on four processors went in time; larger ones were not measured.

**What failed first.** By reasoning: the owner could wait longer for a large file, but a new owner does not know who has pages, and would hold up every write to such a file. Bounding what a mount may have mapped would make large caches thrash.

**Test.** `mount.TestALapseDropsThePagesBehindADirtyOne`, `mount.TestALapseHidesNoAppendAndLeavesNoWrongSize`, `mount.TestAMountThatIsStoppedSavesItsStoresAndLeavesNoPage`. `mount.TestALapseDropsThousandsOfDirtyPagesDuringATruncation` shows what remains, and is marked as expected to fail. The large mapping has no test in the project, since it needs that much memory and idle processors.

**Cost.** A late heartbeat drops a large mapping sooner.
