package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// RuleStaleHandles keeps a gateway from serving a file that another mount has replaced.
var RuleStaleHandles = rule.Declare("a removed inode cannot be opened by its file handle")

// A file handle holds a node id, which any mount can resolve at any time. For a node that it does not have, the kernel
// looks up "." in it, and then ".." until it reaches a directory that it has (fuse_get_dentry in fs/fuse/inode.c).

// lookupByHandle answers those look-ups, without timeouts.
func (ops *nameOps) lookupByHandle(r *request, name string) error {
	id := r.Node()
	if possible, err := ops.client.MayExist(r.Context(), ops.inoOf(id)); err != nil {
		return err
	} else if !possible || id>>twinShift > maxTwins {
		return unix.ESTALE
	}
	if name == ".." {
		access, _, err := ops.client.Access(r.Context(), ops.inoOf(id))
		if err != nil {
			return err
		}
		id = ops.idOf(access.Parent)
		if known := ops.nodesOf(access.Parent); known != nil {
			id = known[0].id
		}
	}
	inode, lease, err := ops.client.Stat(r.Context(), ops.inoOf(id))
	if err != nil {
		return err
	}
	if isTwin := id != ops.idOf(inode.Ino); inode.Nlink == 0 || isTwin && (!inode.IsDir() || ops.idOf(inode.Ino) == fusedev.RootID) {
		return unix.ESTALE
	}
	n := ops.referenceUnplaced(id, &inode.Attr)
	ops.showInLookup(n, &inode, lease)
	r.ReplyEntry(ops.entryOut(n, &inode.Attr, current))
	return nil
}

// checkHandle fails with ESTALE if a request opens a removed inode by its file handle. The kernel sends no look-up for a node
// that it still has, and it keeps one whose name another mount has removed. Any other open of such an inode must succeed:
// it has found the name just before the removal, or it comes through /proc or a bind mount. So must Ganesha's while
// the file is open, since it opens a file anew for its attributes before each read. It keeps no names that could lead there.
func checkHandle(r *request, client *fsclient.Client, n *node) error {
	if attr, lease := client.CachedAttr(n.ino); attr.Nlink > 0 && lease.Until() != 0 || !RuleStaleHandles.Kept() {
		return nil
	}
	if isOwn(r) || !r.Thread().OpensByHandle(r.Context()) || n.isOpen() && isGanesha(r) {
		return nil
	}
	inode, _, err := client.Stat(r.Context(), n.ino)
	if err == nil && inode.Nlink == 0 {
		return unix.ESTALE
	}
	return err
}
