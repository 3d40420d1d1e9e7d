# A46: a file's only writer gets EINTR just after a fault

**Open** for appends by flag and truncations that are under way during a fault. Plain writes are fixed.

**Found by** a tester of [the range of old ends](../old-ends.md), a model.

**How it showed.** Four jobs each wrote at the end of a file of their own by AIO, and then again at that offset. Through the cuts of one run, 13 second writes gave EINTR. Failovers, restarts and crashes did so in some runs.

**Cause.** An old end leaves the range only under the inode's lock, and an unseen write is known to have that only if it passes every size in the range. After a lapse the range has the raised size, so no write passes it.
The old end stayed, and the second write looked like an append that had been overtaken. By reasoning, a replayed write does the same after a restart. The first guess was that a renewed lease sets `tooSmall`, but `raiseKernel` clears that before the range is narrowed.

**Fix of most.** Before it answers such a write, the mount takes the inode's lock itself (`retireEnd`). That is the same proof as before, so it lets no append overwrite. The same jobs then got 1 EINTR in place of 13, in one run of each.

**Fix of the other plain writes.** The write may have the lock after all, as when the kernel's size has just been lowered. The mount then waited 250 ms in vain, and the writer's next call could still take the lock before the mount's woke.
Linux lets nobody overtake a real-time thread at the head of a lock's queue (`rwsem_try_write_lock`). So the mount makes that one call at real-time priority, and answers the write as soon as the call is in the queue.
The proof is unchanged, so a mount that may not use that priority only refuses as before. A test of 100 such pairs failed in every run, and now passes in 1.3 s, where its waits alone would have taken 25 s.

**What remains.** These requests have two readings that disagree, and nothing in them says which is meant.

- An append by flag that begins at a size which a lapse has raised by the headroom is refused, since it may be a plain write there. So `TestAnUnseenAppendInACutLandsAtTheEnd` still repeats its call.
- `TestATruncationByAnUnseenCallIsMade` also still repeats its call. The fix does nothing for truncations.

| Passed over, by reasoning | Why |
| --- | --- |
| Narrow after any write that lands at the end | Another thread may have the lock and the old size. Its append would then overwrite what another mount adds |
| Let the second write wait, and take it for plain if the mount gets the lock meanwhile | An append lets go of the lock too if the size is raised between `generic_write_checks` and `fuse_direct_IO`, and a plain write from a container keeps it |
| Turn `FUSE_ASYNC_DIO` off, so that every write keeps the lock | A short read by io_uring then gives wrong bytes |
| Lower the kernel's size only under the lock | Its holder may be waiting for a page, and the page for the size |

**Tests.** `mount.TestALoneUnseenWriterCanRewriteItsEndAfterALapse` and `TestALoneUnseenWriterCanRewriteItsEndAsALapseEnds` are for the fixes. `TestALoneUnseenAppendAtARaisedSizeIsMade` is marked as expected to fail.
All stage the lapse. A first test with a real cut and one pair of writes for each file passed without the fix.
