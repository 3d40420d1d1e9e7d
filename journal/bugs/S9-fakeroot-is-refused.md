# S9: root of a user namespace was refused its own read-only files

Found by a new tester of the mount, a model, in the first version of the fix for [S1](S1-former-owner-can-chmod.md). No release had it.

## How it showed
Under `unshare -r`, 8 of 9 changes in the user's own folder of mode 555 gave EACCES. A local disk allows them.

## Cause
The mount sent one flag for all capabilities, and left it out for a namespace of one id. But they do count there, for the inodes of that id.

## Fix
Each capability is sent by itself, with the ids that the caller's namespace maps.

## Test
`TestRootOfAUserNamespaceIsCapableOfItsOwnFiles`.

## Cost
See [the design](../permissions.md#cost).
