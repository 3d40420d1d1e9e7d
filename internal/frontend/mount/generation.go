package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// generation is that of the tree, as in ident.Cluster.Generation. The kernel puts it in each file handle, and refuses a
// handle that has another with ESTALE. It never changes while the tree is mounted, since the kernel would take each
// inode for a new one. So a mount that an earlier release has made keeps zero.
type generation uint32

// entry describes a node to the kernel, without timeouts. The kernel has made the root itself, with generation zero.
func (g generation) entry(id fusedev.NodeID, attr *fsop.Attr) fuse.EntryOut {
	if id == fusedev.RootID {
		g = 0
	}
	return fuse.EntryOut{NodeId: uint64(id), Generation: uint64(g), Attr: kernelAttr(attr)}
}
