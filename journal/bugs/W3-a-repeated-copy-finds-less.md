# W3: a repeated copy finds fewer bytes

**Found by** a tester of copies, a model.

**How it showed.** Four programs copied from a file that another mount kept truncating and writing, while their own mount crashed every few seconds. Of 5,366 calls, 9 failed with EIO, each after it had made its write. No count or byte was wrong.

**Cause.** The successor reads the source again, and repeats the write under its first ticket. If the lengths differ it cannot tell which was made, so it refused.
A source that only grows does no harm, since the kernel has cut the request to the old size.

**Fix.** If the lengths differ, the successor withdraws the first ticket. It then reports that write's length, or copies afresh (`fsclient.SettleRepeat`). It still fails if the owner may have forgotten which happened, which takes minutes.

**Cost.** Such a call takes up to two more round trips.

**Test.** `mount.TestACopyOfAShrinkingFileOutlivesTheServingProcess`. `fsclient.TestASuccessorWritesOtherBytesOnlyIfTheFirstWereNotWritten` has the process die at each stage of the write.
