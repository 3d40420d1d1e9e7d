# A46: a file's only writer gets EINTR just after a fault

**Open**, though its commonest case is fixed.

**Found by** a tester of [the range of old ends](../old-ends.md), a model.

**How it showed.** Four jobs each wrote at the end of a file of their own by AIO, and then again at that offset. Through the cuts of one run, 13 second writes gave EINTR. Failovers, restarts and crashes did so in some runs.

**Cause.** An old end leaves the range only under the inode's lock, and an unseen write is known to have that only if it passes every size in the range. After a lapse the range has the raised size, so no write passes it.
The old end stayed, and the second write looked like an append that had been overtaken. By reasoning, a replayed write does the same after a restart. The first guess was that a renewed lease sets `tooSmall`, but `raiseKernel` clears that before the range is narrowed.

**Fix of most.** Before it answers such a write, the mount takes the inode's lock itself (`retireEnd`). That is the same proof as before, so it lets no append overwrite. The same jobs then got 1 EINTR in place of 13, in one run of each.

**What remains.**

- The write may have the lock after all, as when the kernel's size has just been lowered. The mount then waits 250 ms in vain and answers. Its own call is first in the lock's queue, but the writer's next call can take the lock before that wakes.
- An append by flag that begins at a size which a lapse has raised by the headroom is refused, since it may be a plain write there. So `TestAnUnseenAppendInACutLandsAtTheEnd` still repeats its call.
- `TestATruncationByAnUnseenCallIsMade` also still repeats its call. The fix does nothing for truncations.

| Passed over, by reasoning | Why |
| --- | --- |
| Narrow after any write that lands at the end | Another thread may have the lock and the old size. Its append would then overwrite what another mount adds |
| Let the second write wait, and take it for plain if the mount gets the lock meanwhile | An append lets go of the lock too if the size is raised between `generic_write_checks` and `fuse_direct_IO`. This is the most promising way, if that can be ruled out |

**Tests.** `mount.TestALoneUnseenWriterCanRewriteItsEndAfterALapse` is for the fix. `TestALoneUnseenWriterCanRewriteItsEndAsALapseEnds` runs on request, since it depends on who gets the lock.
Both stage the lapse. A first test with a real cut and one pair of writes for each file passed without the fix.
