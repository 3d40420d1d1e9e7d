# N18: a folder that is entered just after another mount's move can be split in two

Found by the design review, a model, by reasoning. The manual admitted it. **Not fixed.**

## How it shows
A job has a lock on a folder, and another mount moves that to a new parent. While the first mount is in a rename between folders, a second job there opens the new path, and gets the lock too. Both see the same files.

## Cause
The kernel moves a folder with a lock that it only tries (`__d_unalias` in `fs/dcache.c`), and every rename between folders holds that. The look-up would fail with ESTALE, so the mount gives a second node for the folder.

## What was considered
| option | why not |
| --- | --- |
| Hold the look-up until the folder has moved | It holds the new parent's lock, for which the rename may be waiting, and the mount's own look-up waits behind it. |
| Give the twin, and send the caller back once the folder has moved | `mkdir` and `O_PATH` make no next request, and each such call would spend the one repeat that it has. |
| Move the folder by a rename of the mount's own, which queues for the lock | It closes the window only once that rename has had its turn. Not built. |
| Send only `opendir` of a twin back, since a lock needs that | A job that has entered the twin, or has it by `O_PATH`, meets it again on the repeat. So it narrows the bug, and adds a way to ESTALE. Not built. |

## What was built, and taken out again
The look-up left the move to the kernel although a rename was running. That failed with ESTALE, and the mount held the repeat at its first step, where it has no lock, until the folder had moved. The test passed.
But a job that opened the folder from its new parent had no such step, and got the twin and the lock. So did one that waited for over 6 s. Each such call also spent its one repeat.

No fix can be whole. The look-up holds the new parent, the running rename may need that, and the move needs the rename to end. So the mount must answer, and has only a twin or an error to give.

The twin need not split the lock, though. [A hook on locks](U5-folder-locks-are-local.md#a-hook-on-locks) would lock the cluster's inode, which both share. That hook worked on a bare server, and was not tried with twins.

## The way round
Lock a file in the folder, which also binds other mounts.

## Test
`TestAFolderThatIsEnteredJustAfterItsMoveKeepsItsLock`, which is expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Both unbuilt ideas only narrow the window, by the proof above, and the lock would still bind no other mount. The one whole fix is a BPF program, which was turned down.
