# S15: `access` tells a squashed root that it may use a closed file

Found by a new tester of the fixes for permissions, a model. **Not fixed.**

## How it shows
On a squashing mount, root's `test -r` of a file of mode 600 succeeds, and so does `cd` into a closed folder. The open, and each look-up in the folder, are then refused.

## Cause
The mount has the kernel check permissions, and the kernel then answers `access` and `chdir` itself, from the mode and root's capabilities. It sends no request while it has the attributes.

## What was considered
Without `default_permissions` the kernel would ask. But it would then check nothing for anybody, and the mount cannot see every caller's groups. Giving no closed inode's attributes a timeout, and refusing root's
GETATTR in those calls, would cost every user of such a mount a request for each closed file and folder. Neither was built.

## The way round
Try the open, or run the job as another user.

## Test
`TestAccessTellsASquashedRootTheTruth`, which is expected to fail.
