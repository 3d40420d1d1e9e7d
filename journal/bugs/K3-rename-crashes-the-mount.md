# K3: a rename into the mount's own hidden folder crashed the serving process

Found by the review of the whole system, a model.

## How it showed
Root renamed a file into a folder whose name is 256 dashes. The serving process panicked.

## Cause
The mount reaches its own files through a folder of that name, which stays in the kernel's cache and has no node. Every request about it was refused, but a rename names its second folder in its body.

## Fix
That folder is checked too, and gives ENAMETOOLONG, as the name does anywhere else. `link` is the only other request with a second inode, and already checked it.

## Test
`TestARenameIntoTheMountsOwnFolderIsRefused`.

## Cost
None.
