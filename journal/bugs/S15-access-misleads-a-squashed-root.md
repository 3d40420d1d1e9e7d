# S15: `access` told a squashed root that it may use a closed file

Found by a new tester of the fixes for permissions, a model. **Fixed for files, and not for folders.**

## How it showed
On a squashing mount, root's `test -r` of a file of mode 600 succeeded, and so does `cd` into a closed folder. The open, and each look-up in the folder, are then refused.

## Cause
The mount has the kernel check permissions, and the kernel then answers `access` and `chdir` itself, from the mode and root's capabilities (`fuse_permission` in `fs/fuse/dir.c`). It sends no request while it has the attributes.

## Fix
A file's name has no timeout, so each `access` by path looks it up. If `/proc` shows that call from user or group 0, and 65534 lacks what it asks for, the mount drops the attributes and refuses the request that follows.
To refuse the look-up itself would take the name from other jobs.

## What is left
A busy folder, or `.`, is checked with no request at all, and a request about a folder does not say whether that is the end of the path or a step of it. Nor is there a look-up for a descriptor, or a call to read for an unseen caller.
Group 0 as a secondary group is not looked for, since that would cost every user a read of `/proc`.

| option | why not |
| --- | --- |
| Mount without `default_permissions` | The kernel would ask. But it would then check nothing for anybody, and the mount cannot see every caller's groups. |
| Give no timeout to a folder that 65534 may not use in every way | That is nearly every folder, so each step of each path would be a request. The mount would also have to read the path from the caller's memory. |

Try the open, or run the job as another user.

## Tests
`TestAccessTellsASquashedRootTheTruthAboutAFile`, and `TestAccessTellsASquashedRootTheTruthAboutAFolder`, which is expected to fail.

## Cost
On a squashing mount, each of root's requests to look a file up or for its attributes reads one file in `/proc`. Not measured.
