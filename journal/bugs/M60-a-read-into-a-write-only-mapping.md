# A read into a mapping with only PROT_WRITE gives EFAULT (open)

**Found by** a tester, a model, through generic/800 of xfstests. Release 0.5.0 does the same.

**How it shows.** With `--writable-mappings`, the buffer of a `read` is a shared mapping of a file in the tree, and lacks `PROT_READ`. The call gives EFAULT, even when the bytes have landed.

**Cause.** It has not been traced, and no fix has been tried.

**Test.** `mount.TestAReadIntoAWriteOnlyMappingSucceeds`.
