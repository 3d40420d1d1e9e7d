package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// A file handle holds a node id, which any mount can resolve at any time. For a node that it does not have, the kernel
// looks up "." in it, and then ".." until it reaches a directory that it has (fuse_get_dentry in fs/fuse/inode.c).

// lookupByHandle answers those look-ups, without timeouts.
func (fs *fileSystem) lookupByHandle(r *request, name string) error {
	id := r.Node()
	if possible, err := fs.client.MayExist(r.Context(), inoOf(id)); err != nil {
		return err
	} else if !possible || id>>twinShift > maxTwins {
		return unix.ESTALE
	}
	if name == ".." {
		access, _, err := fs.client.Access(r.Context(), inoOf(id))
		if err != nil {
			return err
		}
		id = idOf(access.Parent)
		if known := fs.nodesOf(access.Parent); known != nil {
			id = known[0].id
		}
	}
	inode, lease, err := fs.client.Stat(r.Context(), inoOf(id))
	if err != nil {
		return err
	}
	if isTwin := id != idOf(inode.Ino); inode.Nlink == 0 || isTwin && (!inode.IsDir() || idOf(inode.Ino) == fusedev.RootID) {
		return unix.ESTALE
	}
	n := fs.referenceUnplaced(id, &inode.Attr)
	fs.showInLookup(n, &inode, lease)
	r.Reply(fusedev.Bytes(new(entryOut(n, &inode.Attr))))
	return nil
}
