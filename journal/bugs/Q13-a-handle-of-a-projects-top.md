# Q13: a handle of a project's top opens the tree's root on other mounts

**Found by** a tester, a model. It is fixed for root's mounts.

**How it shows.** A vendor's handle of its mount's top opens the tree's root on the studio's mount. The studio's handle of that folder gives ESTALE on the vendor's.

**Cause.** The root of every FUSE mount is node 1 of generation 0 (`fuse_get_root_inode`), and `fuse_get_dentry` finds that in the kernel's own table. So the two handles are the same bytes, and the mount is never asked.

**Fix.** Root's mount of a project is a bind mount of an inner node, which has the folder's own id and generation (`fusedev/top.go`). The kernel's root is mounted on a temporary folder just for that bind, and afterwards gives ESTALE. The ids are exchanged where requests and notifications pass the device, so the rest of the mount is as it was.
Refusing handles on a project's mount would have broken NFS gateways that have a project's credential.

**What stays.** A user can make no bind mount, and `fusermount3` attaches only node 1. The kernel also overrides any other generation for that node (`fuse_lookup_name`). So no fix is possible there.
Root's mount is made in the old way too if it has no temporary folder, or has not heard that the cluster is at level 5, since a remount could then go back to a release that knows no inner node.
That release would take the kernel's root for the top, and the kernel cannot change the root of a living mount. So such a mount can have the right handle or the way back from an upgrade, but not both. One that is made in an outage cannot know whether it still needs the way back.
Giving an inner node to mounts of the whole tree would turn the wrong folder into ESTALE. That was rejected on paper, since it would bring [Q25](Q25-old-commands-in-a-vendors-mount.md) to every worker.

**Cost.** Such a mount takes two more system calls to make. `findmnt` shows `[/.shoal-top]` after its source.

**Tests.** `mount.TestAHandleOfAProjectsTopOpensNoOtherFolder`. `TestAHandleOfTheTopOfAUsersMountOpensTheTopOfAnyMount` pins what stays.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. The handle of one ext4's root opened the root of another.
