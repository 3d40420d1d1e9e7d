# S4: a squashed root acted in a folder that was closed to it

Found by the review of the whole system, a model.

## How it showed
Through a squashing mount, root read, overwrote and removed files below a folder of mode 700, and read a closed file's extended attribute. A user with group 0 read a file of mode 640.

## Cause
The kernel knows nothing of squashing. The mount checked only opens, only for user 0, and the servers only the inode that a change is about.

## Fix
`mount/squashed.go` checks each step of a path, each open and each read of an attribute, for user 0 and for any inode of user or group 0. A name in a folder that not all may search gets no timeout there, since the kernel would let root use it.

Failing the look-up would have been simplest. But the kernel then drops the name, so root's `updatedb` would have broken `getcwd` in users' jobs and detached their mounts. So for an inode that the kernel has,
the look-up is answered, and the caller's next request about it is refused.

## Test
`TestSquashedRootDoesNothingInAClosedFolder`.

## Cost
On a squashing mount each closed folder on a path costs a request. A refusal of a caller with no thread id still drops the name. Root can get an `O_PATH` descriptor of an inode that another user has just looked up in a closed folder.
