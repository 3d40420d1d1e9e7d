# U12: another mount does not break a lease of `F_SETLEASE`

Found by a tester, a model, who was looking at gateways. **Not fixed: the kernel grants the lease without asking.**

## How it shows
A program takes a read lease on a file, and another mount rewrites the file. No SIGIO comes, and `F_GETLEASE` still reports the lease. Samba's oplocks and the delegations of the kernel's NFS server rest on such leases.

## Cause
FUSE has no request for a lease, and no flag that refuses one. `generic_setlease` in `fs/locks.c` looks only at the opens of its own inode. NFS and SMB have a `setlease` of their own, which grants a lease only under the server's delegation.

## What was considered
All of this is reasoned.

| option | why not |
| --- | --- |
| Have the mount open its own file for writing when it hears of a change, which breaks the lease | A lease must break before the other *open* returns, and opens are not announced. The mount is not told that a lease exists, so every open file would need a lease on its bytes, and each remote write would wait for up to `lease-break-time`, 45 s. A write lease must break on a remote read too. |
| Keep each open file open for writing in the mount, so that `check_conflicting_open` refuses the lease | No program could then be run from the tree (ETXTBSY), and the descriptors would stand in the way of `umount`. |
| Set `fs.leases-enable` to 0 | That is the whole machine's setting, so it is the operator's to choose. |

## What was tried
On Linux 6.12, a BPF program on the `file_fcntl` hook refused `F_SETLEASE` with EINVAL on a bare FUSE server's device, and left it working on ext4. So a clean refusal is possible as root.
It has not been built into the mount, and would share the loader, the licence and the tests of [the hook on locks](U5-folder-locks-are-local.md#a-hook-on-locks).

## Test
`TestAKernelLeaseIsBrokenByAnotherMountsWrite`, which is expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The one fix is a BPF program, which was turned down. The packaged Samba and Ganesha take no leases.
