# A copy gets EIO while its source shrinks

**Found by** a tester, a model, who ran the costly tests before the release.

**How it showed.** The test of [A22](A22-appends-stall-beside-sendfile.md) failed with EIO from `sendfile`. In it 64 jobs append to a log on the worker that copies it, and another worker empties the log every 10 ms.
In three further runs, 158 of 11,993 copies failed. No append or truncation failed or stalled, and there was no fault.

**Cause.** It is the stated cost of the fix of [M26](M26-zeros-past-the-end-after-a-lapse.md). The mount refuses a page past the end of the file, because the kernel would copy it as zeros if its own size were still too large.
The page on POSIX said so, but the known issues did not. A22's test is older than that fix and runs only on request, so nobody had seen that the two disagree.

**Fix of most.** The kernel hands the error of a refused page to the copy. The mount now refuses with EINTR, since the call has changed nothing and succeeds once the size has been lowered. Most libraries repeat it by themselves.
In two runs of that test on Linux 7.3, 815 pages were refused, and no copy that repeats EINTR failed. A mount that cannot lower the size still gives EIO, so that nothing loops for ever. A fault gets SIGBUS from either error.

**Cost.** Such a copy asks again and again until the size has been lowered.

**Why the rest is open.** A program that does not repeat the call sees EINTR. While the kernel's size cannot be lowered, the mount can only give zeros, wait or refuse. M26's file has the trials of waiting, which stalled calls for up to 9.8 s and still let zeros through.

**Test.** `mount.TestACopyThatIsRefusedAPagePastTheEndCanBeRepeated`. `TestAppendsGoOnWhileTheirLogIsSentAndEmptied` let a tenth of the copies get EIO for a while, and now allows none again. `TestACopyPastTheEndNeedsNoRepeat` is marked.

**The check.** `shoal check every-way` at first let any EIO of a copy pass if any part of the file was being cut off, and did not look at what had been copied. That excused more than this bug.
It was then narrowed to pages past the new end, and now excuses no EIO of a copy.
