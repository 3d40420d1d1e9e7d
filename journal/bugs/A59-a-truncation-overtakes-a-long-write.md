# The kernel's size lags behind a truncation that overtakes a long write (open)

**Found by** a tester of long writes, a model.

**How it showed.** One worker wrote 8 MiB in one call, at idle priority. Another truncated the file to 5 bytes as soon as it saw them all. After both calls had returned, `FIONREAD` on the first briefly gave the old size. It took no fault, and release 0.5.0 does the same.

**Cause,** by reading only. The kernel raises its size when the caller takes a write's reply. A revocation waits only so long for that (`awaitLanding`), and does not wait for the requests that were written ahead and are yet to be answered. The mount lowers the size afterwards, but `FIONREAD` does not ask.
So it is neither [A15](A15-offset-after-a-racing-append.md), which is about an append's offset, nor [A25](A25-a-mapped-files-truncation-shows-late.md), which needs a write lease. No fix has been tried.

**Test.** `mount.TestTheKernelsSizeIsRightAfterALongWriteThatATruncationHasOvertaken` depends on luck, and runs only on request. The way round is `fstat`.
