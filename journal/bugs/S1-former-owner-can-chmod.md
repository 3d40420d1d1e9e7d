# S1: a file's former owner could still `chmod` it

Found by the review of the whole system, a model.

## How it showed
Root gave a file away on one mount. On another the former owner made it 4777, by path and through a descriptor 5 s later, and the new owner got EPERM.

## Cause
The kernel checks the owner against the last attributes that it had, without asking, and the servers took its word.

## Fix
[The inode's owner checks the caller](../permissions.md), which refuses the former owner. For the new one the kernel must be told. A path now asks at each step. A `chown` of a file is announced as a size is, and each mount
that has it open gives the kernel the new user and group before the call returns. A folder's follows a moment later, when the mount looks whether it has moved.

The first version had three faults, which a new tester found: [S9](S9-fakeroot-is-refused.md), [S10](S10-user-namespace-hangs.md) and [S11](S11-chown-waits-for-fallocate.md).

## Tests
`TestOnlyThePresentOwnerCanChmod` and `TestCapabilitiesAndSetIDBitsAgreeWithALocalDisk`.

## Cost
See [the design](../permissions.md#cost). The new owner of an open folder can still be refused for a moment: [S13](S13-new-owner-of-an-open-folder.md).
