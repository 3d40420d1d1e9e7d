# S2: one user removed another's file from a sticky folder

Found by the review of the whole system, a model.

## How it showed
One user kept renaming a file to `result` and back. Another made `result` with `O_EXCL` on a second mount, and lost 286 of 315 saved files.

## Cause
The kernel had checked a name that was absent or the caller's own. The server applied the change to whatever had the name by then, and took the kernel's word.

## Fix
[The folder's owner checks the caller](../permissions.md). If the file is on another shard, its step confirms that its owner is still the one that was checked.
A caller that the mount cannot see counts as capable only if no look-up in the folder since its last change showed a file of that user.

## Tests
`TestAStickyFolderKeepsAnothersFile`, and `TestWithoutTheOwnersCheckAStickyFolderLosesAFile`.

## Cost
A removal from a sticky folder may ask another shard once more. An intent's step has a new field. An unseen caller that is capable but not root can be refused another's file just after it has looked at one of its own there.
