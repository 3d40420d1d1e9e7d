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

## The way round
Lock a file in the folder, which also binds other mounts.

## Test
`TestAFolderThatIsEnteredJustAfterItsMoveKeepsItsLock`, which is expected to fail.
