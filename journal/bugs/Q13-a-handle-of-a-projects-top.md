# Q13: a handle of a project's top opens the tree's root on other mounts

**Found by** a tester, a model. It is open.

**How it shows.** A vendor's handle of its mount's top opens the tree's root on the studio's mount. The studio's handle of that folder gives ESTALE on the vendor's.

**Cause.** The root of every FUSE mount is node 1 of generation 0 (`fuse_get_root_inode`), and `fuse_get_dentry` finds that in the kernel's own table. So the two handles are the same bytes, and the mount is never asked.

**Options.** None has been built.

- Refusing handles on a project's mount would break NFS gateways that have a project's credential, whose handles below the top are right.
- Refusing to open any root by its handle would break every NFS gateway.
- Root's mount could attach an inner node in place of node 1, as a bind mount does. That would mend it. But the mount, its keeper, its ledger and the commands that look for mounts all take node 1 for the top, and a mount without root cannot do it.

**Test.** `mount.TestAHandleOfAProjectsTopOpensNoOtherFolder`.
