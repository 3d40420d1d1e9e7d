# N43: before Linux 6.14, a walk through a folder's old name can reach it after its rename

Found by a tester, a model, with `shoal check` in a starved guest. **Narrowed in 0.7.0. 0.5.0 has it too.**

## How it shows
A client renamed `d0` to `d1`. After that had returned, `stat` of `d0` on a mount found the folder. The tester's race then gave 1 wrong answer in 440 renames under an emulated Linux 6.12, and none in 3,181 under 7.3 without emulation.
The requests of those two failures were not traced. The cause below gives the same symptom when it is staged.

## Cause
A walk finds the kernel's entry under the old name, and checks it with no lock. `fuse_dentry_revalidate` in `fs/fuse/dir.c` builds that LOOKUP from the entry's own parent and name, and the name is copied only when the mount reads the request.
If a look-up of the new name moves the entry meanwhile, a short name is overwritten in place. The mount is asked about the new name, rightly gives the same node, and the walk goes on.

Al Viro's patch "fuse_dentry_revalidate(): use stable parent inode and name passed by caller", of January 2025, passes the walk's own name instead. That it came out in 6.14 is from memory. We ran 6.1, 6.12 and 7.3, and not Rocky 9's kernel.

A bare FUSE server left the old name's request unread until the entry had moved. Linux 6.1 and 6.12 agreed in every row, and 7.3 always asked about the old name.

| The rename | The request names | The old name is |
| --- | --- | --- |
| a folder, `d0` to `d1` | `d1` | found |
| `shot.tmp` to `shot` | `shot`, and then the old tail | found |
| `v9` to `v10` | `v10`, with no zero byte | found |
| `shot` to `shot.old` | `shot.` | absent |
| between names of 60 bytes | the old name, which has its own memory | absent |
| `d0` to `p/d0`, or to `p/d1` | the old parent | absent |
| a file, by another mount | the old name, since no look-up moves a file's entry | absent |
| a file or a folder, by the same mount | the new name | found |

The last row overlaps the rename's own call. So it is wrong only for a job that has heard of the rename from another worker before that call has returned.

By reading, there is a second and shorter window. A walker that is held up between finding the entry and building its request takes the new parent and the whole new name, whatever their lengths.

## What was considered
None of these was built for 0.6.0. A request that has taken the new name can be the same, byte for byte, as that of a walk through the new name, and the two need opposite answers.

| option | why not |
| --- | --- |
| Read the whole queue before the reply that moves the entry | The entry moves when that reply's caller wakes, and a walk can queue until then. On a starved machine that is the long part. |
| Have the kernel drop the old name first | That takes the parent's lock, which the look-up of the new name holds. It also detaches the mounts below the folder at each rename, and makes `getcwd` fail. |
| Fail each look-up of the new name that may be older than the move | The kernel would walk again, but only after dropping the entry. So a right walk through the new name would detach mounts too ([U7](U7-a-walk-detaches-mounts.md)). A first look-up would use up its call's one repeat. And no request's number bounds the second window. |
| Give the new name a twin, and move nothing | Every renamed folder would split, with its locks ([N18](N18-a-twin-splits-a-moved-folder.md)), and `getcwd` would not follow. |
| Have the rename wait until every mount has moved its entry | It does for a folder in recent use, for up to a second. [N25](N25-getcwd-lags.md) says why it cannot always. |
| Answer "absent" to a name whose length does not fit its request | This would close the queue's window for `shot.tmp` and `v9`, but not for names of one length, and not the second window. The kernel would drop the moved entry, so the mount would have to look it up again after that, or `getcwd` fails. It is now part of the fix. |

## The fix
An error to the check of an entry is never a wrong answer, since the kernel then looks the walk's own name up afresh. It only drops the entry, which the mount looks up again for `getcwd`. So the mount refuses each check that it can see to have taken the new name (`mount/oldnames.go`):

- The name does not end with its request, so its length has changed in the queue. That needs no sight of the caller.
- The folder has been moved within 10 s, and the caller's path has its former name and not its new one. That covers names of one length and the second window. It takes root, to tell the check from a first look-up by the stack. A link in the former place is spared, and so is every kernel from 6.14 on.

Such a walk now detaches the mounts below the folder, as any other walk through the old name does on those kernels ([U7](U7-a-walk-detaches-mounts.md)). For 10 s after a move, each look-up of the folder there costs a read of the caller's path.

## What is left
The names have one length, or the walker is held up in the second window, and the mount does not see the old name in the caller's path. The walk goes through a symbolic link, the call is unseen or an uncommon one, or the path has both names. A move that keeps the name is such a case, and so is a mount's own rename.
To refuse every check that does not show the new name would close most of that. But each walk through a link to the new name would then detach mounts, so it was not built.

Use Linux 6.14 or later. Otherwise wait for the new name, and do not rely on the old one's absence.

## Tests
`mount.TestAFoldersOldNameIsGoneForAWalkThatQueuesDuringItsMoveOnlyByTheRule` holds the reply that moves the entry, and queues the walk behind 200 other requests. It tries a shorter name, a longer one and one of the same length.
`TestAFoldersOldNameIsGoneForAWalkThroughALinkThatQueuesDuringItsMove` is expected to fail. Both are skipped from 6.14 on, so they need a guest with an older kernel.
