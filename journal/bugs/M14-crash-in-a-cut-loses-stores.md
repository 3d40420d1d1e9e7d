# A crash of the serving process during a cut lost stores

**Found by** the audit of CI, a model.

**How it showed.** A test of two crashes skipped itself in 2 runs of 7, because its store was lost. The loss was reported with EIO.

**Cause.** Write-backs that were answered early existed only in the memory of that process.

**Fix.** They are kept in memory that the keeper holds, and a successor sends them (`kept.go`).

**Test.** `mount.TestAStoreOutlivesTwoCrashesInARow`, which no longer skips.

**Cost.** A second copy of those bytes, during a cut.
