# N40: a replaced file's handle still opened on another mount

Found by a tester, a model, who put an NFS gateway in front of a mount. **Fixed for callers that the mount can see.**

## How it showed
One mount replaced a texture by a rename. On another, `open_by_handle_at` gave the old bytes for 10 to 19 s, in 7 runs of 7, with a link count of zero. A local disk gives ESTALE at once.
Ganesha relies on that error to look the name up again, so its clients got the old texture for 14 and 21 s.

## Cause
`fuse_get_dentry` in `fs/fuse/inode.c` first looks among the inodes that the kernel has, and asks the mount only if that fails. The mount refused a removed file only when asked.
Nothing takes a name out of the kernel when another mount removes it, so the inode stayed until the sweep for held files pruned it. Before Linux 6.18, which cannot prune, it stays until memory is short.

## Options
| option | outcome |
| --- | --- |
| Make the kernel forget the inode when the removal is announced | Reasoned. An idle mount holds no lease and hears nothing, and whatever holds the inode keeps it. It would shorten the time, and not end it. |
| Refuse every open of a file that has no link | Reasoned. An open by path that loses a race with the rename would get ESTALE, which the kernel repeats only once. Opens through `/proc/self/fd` and of a bind-mounted file would fail too, and all three work on a local disk. |
| **Refuse it if the caller is in `open_by_handle_at`, or is a thread of the kernel** | Built. It is exact, and needs no timer. |

An open whose attributes are under a lease, and show a link, costs nothing more. Any other costs one look in `/proc`, and an open by handle then asks the owner.
The kernel's NFS server opens by handle from its own threads. That branch has not met a real `nfsd`, since the test machine's kernel has none.

## What remains
The mount cannot see the call of a program outside its PID namespace, and that request is the same as one through a bind mount. Containers bind single files far more often than they
use handles, which take `CAP_DAC_READ_SEARCH`, so such an open is allowed. An open with `O_PATH` sends no request at all. Its `fstat` shows no link, and a real open by the handle fails.

## What failed
From Linux 6.9 a mount can refuse all handles with `FUSE_NO_EXPORT_SUPPORT`. We set that for a mount with a PID namespace of its own, and `name_to_handle_at` then gave a clean EOPNOTSUPP.
But the mount itself opens inodes by their handles, to give the kernel new owners and sizes. `TestOnlyThePresentOwnerCanChmod` then failed with EPERM for its unseen caller.
That trades a rare wrong answer for a commoner one, and would also shut out a gateway in the mount's own container, so it was not kept.

## Tests
`TestAReplacedFilesHandleIsStaleOnAnotherMountAtOnce`, with a twin that leaves the rule out, and `TestAHandleLastsUntilItsFilesLastNameIsRemoved`. `TestAReplacedFilesHandleIsStaleForAnUnseenCaller` is expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Ext4 also opened a removed file that was held. Refusing callers outside the mount's PID namespace was turned down.
