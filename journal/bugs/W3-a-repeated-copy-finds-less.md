# W3: a repeated copy finds fewer bytes

**Found by** a tester of copies, a model. It is open.

**How it showed.** Four programs copied from a file that another mount kept truncating and writing, while their own mount crashed every few seconds. Of 5,366 calls, 9 failed with EIO, each after it had made its write. No count or byte was wrong.

**Cause.** The successor reads the source again, and repeats the write under its first ticket. If the lengths differ it cannot tell which was made, so `fsclient.CheckRepeat` refuses.
A source that only grows does no harm, since the kernel has cut the request to the old size.

**A possible fix.** The successor could withdraw the first ticket, and then either report that write's length or copy afresh. It must still fail if the owner does not say which happened.

**Test.** `mount.TestACopyOfAShrinkingFileOutlivesTheServingProcess`, on request.
