# POSIX ACLs

## The problem

A tester, a model, moved a show with ACLs into 0.3.0. They were lost, and narrowing the modes to be safe locked the farm out of the show.

## Where they are kept

Both ACLs are in the attributes, and not among the extended attributes. They then share the mode's record, leases and revocations, and a transaction that rests on a folder's rights notices a `setfacl` as it does a `chmod`.

A create still sends its mode with the umask applied, and adds the bits that the umask took. An owner gives those back under a default ACL. So an owner or a client of 0.3.0 needs no special case.

## What the kernel keeps

The kernel caches an ACL with no timeout. It forgets it when it asks for attributes, which looked like enough. It is not: `fgetxattr` on an open folder asks for nothing, and a revocation skips a node whose attributes have no timeout.
A notice just before the reply keeps the kernel from caching that reply, so the mount sends one unless the attributes have a timeout, which always ends with such a notice.

The kernel reads the mode first, and the ACL afterwards. If the ACL is removed in between, the old mask would count as the group's rights. So for a node that has had an ACL, the kernel's own check gets three entries that equal the present mode, while `getfacl` gets none.

Linux ignores an ACL whose mask is empty, so a named user then has the rights of the others. `User.May` does the same.

## Checks and cost

20 seeds of 1,000 random calls, by four users on two mounts, agreed with ext4 in every result, mode and ACL. With the three entries left out, the test of mixed verdicts let a member of the group in within seconds.

A user who owned nothing used a file six folders deep, from Python, on a machine of 32 cores. No file had an ACL. The table gives the range of three runs.

| Call | Without ACLs | With them allowed |
| --- | --- | --- |
| `stat` | 49 to 57 µs | 92 to 125 µs |
| `open` and `close` | 254 to 289 µs | 293 to 369 µs |

In [render night](projects.md#render-night) the difference was within the noise.
