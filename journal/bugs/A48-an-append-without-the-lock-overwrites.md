# A48: an asynchronous append by flag overwrites another worker's record

**Found by** CI, in which `TestAnAppendByFlagWhoseEntryIsReusedOverwritesNothing` failed once.

**How it showed.** Two mounts each appended 200 records through io_uring with `RWF_APPEND`. Every call succeeded, and the log had 399.
With the handlers of overtaken writes held up for 5 ms, one record of 17,600 was lost. A trace showed its request to be older than the one that had narrowed the range.

**Cause.** [The range of old ends](../old-ends.md) was narrowed by whoever had the inode's lock, in the belief that an append keeps that lock until its reply.
But the kernel reads the size twice: once for the offset, and once to see whether the write extends the file (`fuse_direct_IO`). If the mount raises the size in between, the append passes for an overwrite, and lets go of the lock.
The mount takes the lock just after each such raise. If the append's handler was late, it found its offset outside the range, and wrote there. The same race could give EINVAL to an asynchronous write with `O_APPEND`.

[A46](A46-a-lone-writer-is-refused.md) and [A47](A47-a-test-forbids-a-documented-eintr.md) had both noted that such an append is asynchronous. Neither saw what that means for the range.

**Fix.** The range stays as it is while an earlier write at one of its offsets is neither made nor answered. The mount's own call waits for such writes for up to 250 ms, and any other request just leaves the range wide.
So the ledger has the wide range too, if the write is replayed. To keep each past range beside the present one would have needed a history with no bound. The same load then lost none of 104,800 records.

**Cost.** Before it narrows the range, the mount makes sure that no worker has an earlier request in hand, which reads two files of `/proc` for each idle worker. A lone writer's writes are spared that.
A truncation, an allocation and a write that follows another mount's change of the size pay it. This was reasoned, and not timed.

**Left.** With 8,192 background requests under way, the kernel can hold a write back until after a later request. The mount cannot know of that write. This is reasoned only.

**Test.** `mount.TestAWriteThatHasLetGoOfTheLockKeepsItsOldEnd` stages the same request with no lock, and overwrites in each of its four cases without the fix.
