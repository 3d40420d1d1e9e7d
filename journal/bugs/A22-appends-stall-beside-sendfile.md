# Appends stall while their log is sent and another worker keeps emptying it (open)

**Found by** the tester who tried to break the fixes for data and mappings, a model.

**How it showed.** 64 jobs appended on the worker that ran `sendfile`, and another worker truncated the log every 10 ms. The slowest append took 12.5 s, and 0.7 s with `pread` in place of `sendfile`. Nothing was lost, and there was no fault.

**Cause**, from three profiles. A short fill keeps its page locked until the kernel's size is right. The calls that set the size block on that page or queue for the inode's lock, and only limits of 500 ms end those waits. Appenders queue for the same lock, so the stall grows with their number.

**Why it stays.** No fix was tried. To answer the fill sooner would pad copies with zeros, which is worse than the wait.

**Test.** `mount.TestAppendsGoOnWhileTheirLogIsSentAndEmptied`, which takes half a minute and so runs only on request. The way round is to copy such a log with `read`.
