# A mapped log gave SIGBUS on a cut-off mount

**Found by** the review of the code, a model.

**How it showed.** A fault on bytes that another worker had appended during the cut did not wait.

**Cause.** A lapse left the size of a file with an appender alone, to spare the append's offset.

**Fix.** If the file is also read, the size is raised by 16 MiB. A fault further out still gets SIGBUS.

**What failed first.** Raising it to 64 TiB killed jobs that had a limit on the size of files ([A10](A10-failover-kills-a-job-that-logs.md)).

**A second design, built.** Raise the size out of reach if no process on the worker has a limit on the size of files. The marked test passed. But a shell that set `ulimit -f` during the cut was killed by SIGXFSZ at its next `echo`, which is the commoner case. It was not kept.

**Another**, by reasoning. Raise it as far as the mappings reach: `mmap` sends no request, so that takes a scan of every process within the lapse's margin. One size serves both the fault and the append (`filemap_fault` in `mm/filemap.c`, `generic_write_checks` in `fs/read_write.c`). [A19](A19-cut-kills-make.md) says which descriptors count as appenders.

**Test.** `mount.TestALapseHidesNoAppendAndLeavesNoWrongSize`. `mount.TestAFaultFarPastTheEndOfALogWaitsOutACut` shows what remains, and is marked as expected to fail.

**Cost.** An append to such a file that begins during the lapse reports a wrong offset.

**With [backing files](../mappings.md)** the fault waits at any distance, since appends do not use their size. The exception is past 2 GiB, while the file is open without `O_LARGEFILE`. The marked test runs without them. The limit on appends remains.
