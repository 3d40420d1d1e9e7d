# N17: after an unlink, `umount` was refused and a watch heard nothing

Found by a new tester of the mount, a model, in the first version of the fix for [N6](N6-link-says-no-such-file.md). No release had it.

## How it showed
`umount` straight after an unlink gave EBUSY in 11 of 20 tries. A watch on the file got no IN_DELETE_SELF in 3 of 174 removals, and in 3 of 4 once the mount had begun to make the kernel's count of links right.

## Cause
To know that the kernel had acted on the unlink, the mount made a call of its own on the file. That holds the mount busy, and its replies gave the kernel the old count of links again. The kernel reports the end of a file only at a count of 0.

## Fix
The unlink also holds its folder's lock, and a notification takes that with no descriptor and no reply. When the mount does give the kernel a mode, it repeats the count that the kernel has.

## Test
`TestAWatchHearsOfEachRemoval`.

## Cost
None.
