# N25: `getcwd` gives the old path just after another mount's rename

The manual admitted it. It is what is left of [N3](N3-dot-dot-is-wrong.md). **Not fixed.**

## How it shows
A job sits in a folder, and another mount renames that. `getcwd`, or a link in `/proc`, gives the old path or ENOENT for some milliseconds after the rename has returned. On a mount that has used 64 other folders since, it does so until the job next walks a path.

## Cause
`getcwd` reads the kernel's own entries (`fs/d_path.c`), and sends no request. Only a look-up of the new name moves an entry, and the mount can make that only once the rename shows.

## What was considered
| option | why not |
| --- | --- |
| Have the rename wait until each mount has moved its entry | The move needs the lock of renames between folders. Two mounts that each move a folder which the other has would wait for each other. A mount would also need a lease on every folder that it has, since it is not told of a working directory. |
| Drop the entry when its lease is revoked | `getcwd` then gives ENOENT, which is as wrong, and the mounts below it are detached. |

## What was built, and taken out again
The first of those: a rename returned only once the other mount's kernel showed the new path. Alone it took 53 ms. When two mounts each moved a folder that the other had, neither kernel could move anything, and both renames waited out the experiment's limit of 20 s.
So one of two such renames must return while the other kernel still has the old path.

## The way round
Use relative paths, which are right at once.

## Test
`TestGetcwdFollowsAnotherMountsMoveAtOnce`, which is expected to fail.
