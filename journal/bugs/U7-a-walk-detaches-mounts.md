# U7: a walk through a folder's old name, during its rename, detaches the mounts below it

Found by the design review, a model. **Partly fixed, on some builds of Linux 7.3: the kernel leaves no answer that is right for every call.**

## How it shows
Two jobs keep calling `stat` on a folder that has a tmpfs below it, and the folder is renamed. After another mount's rename the tmpfs was gone in 14 of 15 rounds, and after the mount's own in 1.

## Cause
The kernel checks a name that it has without any lock (`fuse_dentry_revalidate` in `fs/fuse/dir.c`), and acts on the entry that it was checking, wherever that has moved meanwhile. That function has three outcomes:

| the mount answers | the kernel |
| --- | --- |
| absent, another inode, or any error but two | calls `d_invalidate`, which detaches the mounts on the entry and below it |
| EINTR or ENOMEM | keeps the entry, and fails the program's call with that error |
| the same inode | keeps the entry, and walks into the folder under a name that is gone |

Once another mount has seen the new name, only the first is a right answer to the program.

## What was considered
| option | why not |
| --- | --- |
| Move the entry first, and answer afterwards | Under Linux 6.18 the check still drops the entry, at its new place. Under 7.3 the mounts survived this order in 22 runs of 22. |
| Give the same inode, and fail the caller's next request with ENOENT | `mkdir`, `readlink`, an open with `O_PATH` or for writing, and a step onto a mount make no next request, and would give a wrong answer. And a look-up of a name that the kernel has already lost looks the same, and would move the folder back. It could spare the mounts from `stat` alone, most of the time. |
| Hold every walk back from before the rename until the entry has moved | Each check that is held back is one of those that drop it. |
| Keep walkers in the parent's permission check instead | One that has passed it may stall for any time before it takes the entry. Each rename of a folder would also wait for two rounds of messages to every mount that has it. |
| Have the rename wait until each mount has moved the entry, and answer earlier checks with the same inode | That would be a right answer, since those calls overlap the rename. But a walker can take the entry and send its request at any later time. The request is the same as that of a fresh look-up, which needs the opposite answer. |
| Put the mounts back afterwards | A job can look in between, and the mounts of other namespaces are out of reach. |

## What was built, and taken out again
The second of those, with the caller's kernel stack to tell a check of an entry from a first look-up. The test passed: `stat` gave ENOENT, and the tmpfs stayed.
But just after a rename had returned, an open with `O_PATH` still found the old name in 20 rounds of 20. Where the tmpfs was on the folder itself, `stat` found a file through the old name in 7 of 20. That trades a rare loss of a mount for a common wrong answer.

## The fix for Linux 7.3
That kernel keeps the mounts if the entry moves before the answer. So a look-up which finds that a name no longer stands for the kernel's folder now waits until the mount has moved it, for 3 s at most (`frontend/mount/submounts.go`).
In the race above, 15 mounts of 15 were lost without the wait, and none of 60 with it. We have not read that kernel's source, so why it keeps them is only observed.

A look-up does not wait if its caller may hold a lock that the move needs, as one that makes the old name again does. An unseen caller waits, and loses those 3 s if it has such a lock. Nor does it unless the mount's own namespace has something mounted on the tree.

**We were wrong to take that for a trait of the version.** A later machine's kernel, which also calls itself 7.3.0, lost the mounts in every run, with 0.5.0 too. A bare FUSE server there lost them although the entry had moved first.
So the tests now ask every kernel for the part that is ours, which is that the walk waits for the move. They also want the mounts to stay wherever a bare server keeps them in that order.

**Cost.** A look-up of such a name reads the table of mounts, and on a tree with mounts it waits for the move. That was not timed.

**It became more frequent in 0.6.0 for a mount's own rename.** Side by side on that kernel, a tester, a model, lost the mount in 13, 11 and 12 rounds of 15, against 5, 2 and 8 with 0.5.0. That part has since been fixed as [N205](N205-a-mounts-own-rename-detaches-mounts.md).
After another mount's rename both releases lost 14 or 15. In most rounds that lost it, `getcwd` below the folder was also wrong 2 s later.

## The way round
Mount scratch space outside the tree, or below folders that are not renamed while jobs run. Bind mounts *of* a folder are not affected.

## Test
`TestAWalkThroughAFoldersOldNameWaitsForItsMountsToMove`, with a twin that leaves the rule out, and one for an unseen caller.

`TestAWalkThroughAFoldersOldNameLeavesItsMounts` has a caller that holds the lock, and is expected to fail. It stages both orders of the walk's answer and the entry's move.
At first it staged only the one in which the entry has moved, and so passed under Linux 7.3, where the unstaged race still lost 12 mounts of 15.
The other order needs only `d_invalidate`, which NFS meets in the same way.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The kernel detaches the mounts, and did so on NFS too.
