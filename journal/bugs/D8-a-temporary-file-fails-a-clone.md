# D8: a temporary file fails a clone

**Found by** a tester, a model, on real processes.

**How it showed.** Beside a job that wrote and removed scratch files, 4 to 7 of 10 clones failed with ESTALE.

**Cause.** A file that was still being written lost its name, and was then cloned from a private mark. A mark does not see a file without a name. The runner passed over ESTALE only once the file was purged, two minutes later.

**Fix.** The runner treats a file without a name as gone, and clones whatever has its name now. The owner makes no mark for such a file.

**Cost.** None.

**Test.** `trees.TestAFileThatHasJustLostItsNameDoesNotFailAClone`.
