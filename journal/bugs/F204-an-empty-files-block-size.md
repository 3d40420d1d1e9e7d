# F204: an empty file's `st_blksize` of 8 MiB tears logs and crashes programs

**Found by** three testers, all models.

**How it showed.** Python buffers a new file by that size. So jobs tore the lines of a shared log, a killed job left an empty one, and 300 new files passed a limit of 2 GiB. A buffer of one block overflowed the stack of LTP's fallocate03. gdbm took 32 MiB for ten records, and `cp --sparse=always` made no holes.

**Cause.** 0.6.0 raised the size from 1 MiB, so that `cp` would make [long writes](../long-writes.md).

**Fix.** It is 1 MiB again, the most that one request holds. To give 8 MiB only to callers named `cp` would have been a guess, and would have left its holes wrong. Chains of `write` lost their main user with it, and [are deleted](F212-a-long-write-lands-more-than-it-reports.md).

**Cost.** `cp` of 96 MiB onto a mount fell from 175 MiB/s (152 to 241) to 122 (108 to 182). Those are medians and ranges of five alternating runs, with three nodes on four cores of a busy machine.
On a quiet machine, 0.6.0 had 207 MiB/s with chains, and 118 in lone writes of 1 MiB. `--save-on-close` never used chains.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
