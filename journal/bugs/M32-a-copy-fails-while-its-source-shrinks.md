# A copy gets EIO while its source shrinks

**Found by** a tester, a model, who ran the costly tests before the release.

**How it showed.** The test of [A22](A22-appends-stall-beside-sendfile.md) failed with EIO from `sendfile`. In it 64 jobs append to a log on the worker that copies it, and another worker empties the log every 10 ms.
In three further runs, 158 of 11,993 copies failed. No append or truncation failed or stalled, and there was no fault.

**Cause.** It is the stated cost of the fix of [M26](M26-zeros-past-the-end-after-a-lapse.md). The mount refuses a page past the end of the file, because the kernel would copy it as zeros if its own size were still too large.
The page on POSIX said so, but the known issues did not. A22's test is older than that fix and runs only on request, so nobody had seen that the two disagree.

**Why it is open.** While the kernel's size cannot be lowered, the mount can only give zeros, wait or refuse. M26's file has the trials of waiting, which stalled calls for up to 9.8 s and still let zeros through.

**Test.** `mount.TestNoCopyFailsWhileItsLogIsEmptied` is marked, and asks all that A22's test used to. `TestAppendsGoOnWhileTheirLogIsSentAndEmptied` keeps its load, its limit of 10 s and its ban on other errors, and lets up to a tenth of the copies get EIO.

**The check.** `shoal check every-way` at first let any EIO of a copy pass if any part of the file was being cut off, and did not look at what had been copied. That excused more than this bug.
It now lets one pass only at a page that lies wholly past the new end, and judges the bytes before it. `readpaths.TestACopyMayBeRefusedOnlyAPageThatIsBeingCutOff` shows that.
