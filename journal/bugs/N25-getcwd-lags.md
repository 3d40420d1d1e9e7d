# N25: `getcwd` gives the old path just after another mount's rename

The manual admitted it. It is what is left of [N3](N3-dot-dot-is-wrong.md). **Fixed in part.**

## How it shows
A job sits in a folder, and another mount renames that. `getcwd`, or a link in `/proc`, gives the old path or ENOENT for some milliseconds after the rename has returned. On a mount that has used 64 other folders since, it does so until the job next walks a path.

## Cause
`getcwd` reads the kernel's own entries (`fs/d_path.c`), and sends no request. Only a look-up of the new name moves an entry, and the mount can make that only once the rename shows.

## What was considered
| option | why not |
| --- | --- |
| Have the rename wait until each mount has moved its entry | The move needs the lock of renames between folders. Two mounts that each move a folder which the other has would wait for each other. A mount would also need a lease on every folder that it has, since it is not told of a working directory. |
| Drop the entry when its lease is revoked | `getcwd` then gives ENOENT, which is as wrong, and the mounts below it are detached. |

## What was built first
The first of those: a rename returned only once the other mount's kernel showed the new path. Alone it took 53 ms. When two mounts each moved a folder that the other had, neither kernel could move anything, and both renames waited out the experiment's limit of 20 s.
So one of two such renames must return while the other kernel still has the old path.

## What is kept
A rename revokes the folder's permissions before it is made. A mount that has used the folder lately then takes the lease on its owners, and the renaming mount has that revoked afterwards (`mount/moves.go`). So no lease is needed on a folder that stays put.
A mount confirms at once while a rename of its own is waiting in that way, and after 1 s in any case.

Each rename of a folder takes two more round trips, and each mount that follows it two more. 20 renames with one follower took under 0.5 s on a local cluster, with the start of both mounts. It needs level 5.

The Go client waits in the same way. It must first learn whether the name is a folder, so each of its renames takes one more round trip unless that is cached. This was counted, and not timed.

A job that entered a folder just after its second change in a row got no lease on the permissions, so nothing told its mount of the next rename, for up to 10 s. A `chdir` now takes the lease on the owners in that case (`TestGetcwdFollowsAFolderThatWasEnteredJustAfterItsLastMove`).

## What remains
The path still lags for two renames that cross, on a mount that is frozen or cut off, and for a folder that is not among the 64 last used. Relative paths are right at once.

## Tests
`mount.TestGetcwdFollowsAnotherMountsMoveAtOnce`, `TestGetcwdFollowsTheGoClientsMoveAtOnce` and `TestTwoMountsCanEachMoveAFolderThatTheOtherIsIn`. `TestGetcwdFollowsAMoveWhileItsMountIsFrozen` and `TestGetcwdFollowsTheMoveOfAFolderThatHasLongBeenIdle` are expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The kernel answers without asking, and NFS was stale too.
