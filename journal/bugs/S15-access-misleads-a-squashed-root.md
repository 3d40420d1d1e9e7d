# S15: `access` told a squashed root that it may use a closed file

Found by a new tester of the fixes for permissions, a model. **Partly fixed.**

## How it showed
On a squashing mount, root's `test -r` of a file of mode 600 succeeded, and so does `cd` into a closed folder. The open, and each look-up in the folder, are then refused.

## Cause
The mount has the kernel check permissions, and the kernel then answers `access` and `chdir` itself, from the mode and root's capabilities (`fuse_permission` in `fs/fuse/dir.c`). It sends no request while it has the attributes.

## Fix
A file's name has no timeout, so each `access` by path looks it up. If `/proc` shows that call from user or group 0, and 65534 lacks what it asks for, the mount drops the attributes and refuses the request that follows.
To refuse the look-up itself would take the name from other jobs.

A request about a folder may as well be for a step of the path, so it is refused only if the caller's kernel stack shows the last check of `access` or `chdir`. A folder that not everybody may search gets no timeout on such a mount, so that check always asks.
The stack also shows overlayfs, which asks in the name of root and would copy a file up. The first fix had refused its `test -w`.
An open folder now has [no timeout either](N26-a-late-caller-keeps-attributes.md), so a check through its descriptor asks too.

## What is left
The kernel checks any other folder with no request if it is busy, or is named by `.` or an `O_PATH` descriptor. So `test -w` and `test -r` can say yes there. Nor is there a look-up for a file's descriptor, a stack to read on a mount without root, or a call to read for an unseen caller.
Group 0 as a secondary group is not looked for, since that would cost every user a read of `/proc`.

We built the rest for folders too: no timeout for any that 65534 may not write, which is nearly all. The marked test passed. But every user's `stat` of a file six folders deep took 461 to 559 µs where it takes 87 to 105, on three shared cores.
That is one request for each step of a path, with which [render night does not keep up](../names.md), and farms are told to squash root. So it was taken out again.

To mount without `default_permissions` would make the kernel ask. But it would then check nothing for anybody, and the mount cannot see every caller's groups.

Try the open, or run the job as another user.

## Tests
`TestAccessTellsASquashedRootTheTruthAboutAFile`, `TestAccessTellsASquashedRootTheTruthAboutAFolder`, `TestAccessTellsASquashedRootTheTruthAboutAnOpenFolder` and `TestAnOverlayOfASquashingMountIsWritable`. `TestAccessTellsASquashedRootTheTruthAboutAFolderThatIsOnlyHeld` is expected to fail.

## Cost
On a squashing mount, each of root's look-ups and requests for attributes reads one file in `/proc`. A path takes one more request for each folder in it that not everybody may search.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The `open` is refused, and the fixes that were built made paths at least five times slower.
