package namespace

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// admitOldest lets a client of release 0.3.0 make nothing that inherits an ACL. It has applied the
// umask already, and would take the new inode's mask for the rights of its group.
func (t *Txn) admitOldest(req *Request) error {
	if req.CallerLevel != level.Oldest || req.Create == nil || req.Create.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		return nil
	}
	dir, err := t.inode(fsop.AccessKey(req.Create.Dir))
	if err == nil && dir.DefaultACL != "" {
		return syscall.EACCES
	}
	return nil // The create meets any failure again.
}

// editCharge changes the charge for a file without a name.
func (t *Txn) editCharge(ino ident.Ino, edit func(*inode)) {
	node, _, err := getInode(t.Map, ino)
	if t.fail(err); err == nil {
		edit(&node)
		t.putRow(inodeKey(ino), &node)
	}
}
