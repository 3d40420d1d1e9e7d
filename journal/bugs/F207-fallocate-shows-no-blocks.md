# F207: `rsync --sparse --preallocate` adds a byte to files

**Found by** a tester, a model.

**How it showed.** Each file of odd size got a NUL at its end, and rsync exited with 0.

**Cause.** rsync allocates one byte too many, and truncates at the end only if `st_blocks` showed that room. `fallocate` only set the size.

**Fix.** An inode has `Reserved`, the least that `st_blocks` shows. `fallocate` raises it, up to the file's length, and a punch or a truncation lowers it. It is one number and no map of ranges, so after overlapping calls it is an estimate. Programs that find too few blocks go on to ask for holes, which are exact.
Chunks of zeros would have cost a row for each 4 MiB. Quotas, `df` and `shoal du` still count only bytes that are stored. A node of 0.6.0 drops the field, which brings back only the old answer, so it has no gate.

**Cost.** An inode is one byte longer.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
