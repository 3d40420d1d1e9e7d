# S4: a squashed root acted in a folder that was closed to it

Found by the review of the whole system, a model.

## How it showed
Through a squashing mount, root read, overwrote and removed files below a folder of mode 700, and read a closed file's extended attribute. A user with group 0 read a file of mode 640.

## Cause
The kernel knows nothing of squashing. The mount checked only opens, only for user 0, and the servers only the inode that a change is about.

## Fix
`frontend/mount/squashed.go` checks each step of a path, each open and each read of an attribute, for user 0 and for any inode of user or group 0. A name in a folder that not all may search gets no timeout there, since the kernel would let root use it.

Failing the look-up would have been simplest. But the kernel then drops the name, so root's `updatedb` would have broken `getcwd` in users' jobs and detached their mounts. So for an inode that the kernel has,
the look-up is answered, and the caller's next request about it is refused.

A new tester broke that with `ln` and `cp`. A link makes no request about its source, and `cp` keeps an `O_PATH` descriptor of its target folder. So the look-up is now answered only for calls that keep nothing,
and fails for any other. Root is also refused a link to a file that 65534 may not read and write.

That answer was no safe bar, and [N202](N202-a-squashed-root-gets-into-a-closed-folder.md) has replaced it.

## Test
`TestSquashedRootDoesNothingInAClosedFolder` and `TestSquashedRootKeepsNothingThatAClosedFolderHas`.

## Cost
On a squashing mount each closed folder on a path costs a request. A look-up that does fail drops the name, and detaches the mounts below it; the mount looks it up again for `getcwd`.
The kernel answers `access` and `chdir` itself, so they tell root yes for a closed file or folder that it can reach, though nothing can then be read.
