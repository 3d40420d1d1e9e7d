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

**Test.** `mount.TestAWriteThatHasLetGoOfTheLockKeepsItsOldEnd` stages the same request with no lock, and overwrites in each of its four cases without the fix.

## A write that the kernel holds back

With 8,192 background requests under way, the kernel holds further ones back (`flush_bg_queue` in `fs/fuse/dev.c`). A caller usually waits before that, with the inode's lock. But if two take the last place at once, one write is queued and lets go of the lock.
The first fix named this gap by reasoning. A fixer, a model, then staged it with 8,191 waiting writes and two racing threads. In the fifth try a write was held back, and it overwrote another mount's confirmed bytes.

**Fix.** The range is narrowed only for a request that is known to have overtaken nothing (`fusedev/backlog.go`). Whenever the kernel's queue is seen empty, each request under way has a worker. The limit then cannot be reached until enough others have come, and ids count those.
The look for earlier writes no longer goes by their ids, since one that was held back can have a later id.

**Passed over**, by reasoning. The highest limit, 65,535, would only move the gap. To need an empty queue at each narrowing would refuse writes on any busy mount.

**Cost.** The mount polls the device once in 256 requests, and after each one until it has seen the queue empty. If that takes 8,192 requests, the range of a file that another mount has resized stays wide, and unseen writes inside it get EINTR meanwhile.
A lone writer's truncation or allocation now needs no look for earlier writes. None of this was timed. A limit that an operator has lowered under `/sys/fs/fuse/connections` is not seen.

**Test.** `TestAWriteThatTheKernelHoldsBackKeepsItsOldEnd` shows the loss without the fix. It needs two free processors, and so is among the costly tests. `TestAnOldEndStaysInDoubtWhileTheKernelMayHoldAWriteBack` needs no race, and fails without the fix too.
