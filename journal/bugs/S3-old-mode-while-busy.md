# S3: other workers went by the old mode of a busy file or folder

Found by the review of the whole system, a model.

## How it showed
One mount appended to a file, or created in a folder, and changed its mode to and fro. On another, 268 opens in 20 s passed after `chmod 600` or failed after `chmod 644`.

## Cause
The kernel asks for attributes before it checks a mode, but discards the reply if anything has touched the inode since the request. `stat` still uses the reply, so no check had seen it.

## Fix
[No reply shows a mode or an owner that the kernel has not been seen to have](../permissions.md#the-kernel-checks-reads). The kernel takes no attributes at all while a call changes the size, and a loop of `fallocate` kept
that up: one `chmod` showed in 3 s. So after a failed try the mount also takes the inode's lock.

## Tests
`TestAChmodIsObeyedBesideOtherCalls`, `TestAChmodIsObeyedWhileAFileIsExtended`, `TestAUsersMountObeysAChmodOfABusyFolder` and `TestWithoutSettlingAccessAWriteHidesAChmod`.

## Cost
The first use after a change of mode or owner, or after a restart, waits for a few calls of the mount's own. A mount that is not root's must walk to a folder by its path. If its user may not, or the walk waits 1 s for a lock, the reply goes out unproven.
