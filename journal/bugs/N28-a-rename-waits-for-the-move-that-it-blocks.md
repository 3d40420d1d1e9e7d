# N28: a rename waited for the move that its own lock prevented

Suspected by a new tester of the fixes for names, a model, who saw churn of folders stall for 5 s. The fix for [N3](N3-dot-dot-is-wrong.md) made it. **Fixed for a mount of root's that sees its callers.**

## How it showed
Twenty jobs on two mounts made, removed, renamed and exchanged a dozen folder names, with no fault. One call took 18 s, and three over 10 s. With six jobs the longest took 4.3 s.

## Cause
A log of all requests showed waits of exactly 1 s. The kernel checks a folder's permissions both in a walk and under a rename's locks, with the same request. A walk must wait until the folder is in its place.
A rename that had been sent back once waited so too, for each of its folders that had just moved, with the lock that the move needs. Then it went on. All other renames of the mount queued behind it.

## Fix
The caller's kernel stack says which it is (`thread/stage.go`). In `vfs_rename` or `vfs_rmdir` the kernel has already judged the folders' places, and the cluster decides the rest, so the call goes on at once. In `link_path_walk`
it holds no lock, so it waits. Neither is sent back, which leaves the call its one repeat for [other races](N22-a-removal-loses-two-races.md). The longest call of the same load then took 1.7 s.

A stack is read only for a request about a misplaced folder. If it cannot be read, or shows none of those functions, the timers decide as before.

## What was considered
| option | why not |
| --- | --- |
| Wait only once for each rename | It halves the stall, and a queue of renames still adds up. |
| Without a stack, let any rename go on that has just looked the folder up | Built. The stall went, but a rename through `..` then put its file beside the old parent ([N29](N29-a-rename-through-dot-dot-goes-to-the-old-parent.md)). |
| Try the folder's lock, to see if it is held | That does not say by whom. |
| Compare the caller's system call with that of its last look-up | A loop makes the same call again. |

## Tests
`TestARenameThatHasItsLocksWaitsForNoMove`. `TestARenameFromAMovedFolderOutlastsALongWaitForTheMove` runs with stacks and without.
`TestARenameWithNoStackToReadWaitsForNoMove` shows what is left, and is expected to fail.

`TestAMovingFolderIsNeverStale` passed 420 times of 420 with stacks. Without them its load gave ESTALE once in 420 runs, on three crowded cores, and the cause was not traced. That form is `TestAMovingFolderWithNoStackToReadIsNeverStale`, and is marked as a race.

A later log of all requests showed how near each form comes. With stacks the mount sent none of 7,167 calls back. The kernel repeated 17, all at the start of a run, before the mount knew of any rename. Without stacks it sent 126 of 6,654 back, and such a call has no repeat left.
The one known way in which a call with stacks could still be sent back twice was [N32](N32-a-walk-gives-up-behind-a-stuck-rename.md). It remains for a rename without them, and may have been that failure. 300 more runs of each form did not show it again.

## Cost
The mount relies on three names of the kernel's functions.
