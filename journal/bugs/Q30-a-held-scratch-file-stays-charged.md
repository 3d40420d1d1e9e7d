# Q30: a scratch file that had long been open stayed charged after its close

**Found by** a tester, a model, on real processes. 0.4.0 has it too.

**How it showed.** A job kept a removed file open for 30 s, or through a remount, and closed it. The next job's writes got EDQUOT for 5 to 30 s.

**Cause.** The mount keeps each file that the kernel will not forget from being purged, and did that by opening it. So the job's close was not the last, and the refund waited for a later sweep.

**Fix.** Such a hold is counted apart from the open files, and the refund follows the last of those.

**Cost.** One more number for each open inode.

**Test.** `fsclient.TestAHoldDelaysNoRefund`, which fails if a hold counts as an open file. The finder's script failed without the fix and passes with it, also through a remount.
