# S10: a mount in a user namespace hung on a stranger's file

Found by a new tester of the mount, a model, in the first version of the fix for [S3](S3-old-mode-while-busy.md). No release had it.

## How it showed
The mount's namespace had the ids up to 65,535. After another worker's `chmod` of a file of user 100000, each `cat` of it hung.

## Cause
The mount waited until `statx` showed the owner that it had sent. The kernel shows an id that the namespace lacks as 65534.

## Fix
That counts as the right answer for an id which is not in the mount's own map.

## Test
`TestAMountInAUserNamespaceFollowsAChmodOfAStrangersFile`.

## Cost
None.
