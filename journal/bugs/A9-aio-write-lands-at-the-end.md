# An AIO write took the flags of the next call

**Found by** the tester of the mount, who tried to break the fix of A1, a model.

**How it showed.** A thread submitted a write at an offset, and then logged to another file with `RWF_APPEND`. All 200 blocks landed at the end. No release had this.

**Cause.** The thread of an asynchronous request is in some later call by the time that the mount looks.

**Fix.** A call counts only if its descriptor is of this inode, and the request fits it: by offset, or for an append by its bytes. Another tester then had the thread append the very same bytes. So an append's offset must also be a size that the kernel may have had, and no other write of the thread may account for the request. The search for such a write first missed one that was already over, or not yet sent, which failed the test once under load. That was mended by reading. Staging both orders then confirmed the first, and showed that the second was only narrowed: the mount waited for 200 looks, and then took the write for the append, in 3 runs of 3 in which another call held the inode's lock. It now waits for proof. The thread sends its write, leaves its call, sleeps as one does that awaits a reply, or the kernel sends an interrupt for the request, which it does only for a caller that waits.

**Test.** `mount.TestAnAsynchronousWriteTakesNoFlagFromALaterCall`, and `mount.TestAnAsynchronousWriteIsNotTakenForItsTwin` for the two staged orders.

**Cost.** One more look, only for a call that has such a flag or is AIO.
