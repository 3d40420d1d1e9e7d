# F5: a mapping of a growing file gave SIGBUS inside the file, for good

**Found by** a tester, a model.

**How it showed.** One job appended while others mapped the tail. After some hundreds of appends a page that was acknowledged gave SIGBUS, in 4 of 7 runs.

**Cause.** A fault past the end lowers the backing file's size by a look-up in the background. A growth first raised the size, which did nothing while that was still large, and only then voided replies. A reply that landed between the two left the kernel with the low size, and the mount with a bound that it never raised again.

**Fix.** A raise voids replies first. A growth also waits for such a look-up, which is the fix of [F6](F6-a-private-change-is-undone.md).

**Cost.** One more notification for each raise, of which a growing file needs one after each fault past its end.

**Test.** `mount.TestALateLookUpDoesNotUndoARaise` holds the reply back until just after the raise.
