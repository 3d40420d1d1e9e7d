package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// generation is that of the tree, as in ident.Cluster.Generation. The kernel puts it in each file handle, and refuses a
// handle that has another with ESTALE. It never changes while the tree is mounted, since the kernel would take each
// inode for a new one. So a mount that an earlier release has made keeps zero.
type generation uint32

// of returns a node's generation. The kernel has made the root itself, with zero.
func (g generation) of(id fusedev.NodeID) uint32 {
	if id == fusedev.RootID {
		return 0
	}
	return uint32(g)
}

// fileHandle returns what name_to_handle_at would (fuse_encode_fh in fs/fuse/inode.c).
func (g generation) fileHandle(conn *fusedev.Conn, id fusedev.NodeID) unix.FileHandle {
	const withoutParent = 0x81
	id, number := conn.Outward(id, g.of(id))
	return unix.NewFileHandle(withoutParent, fusedev.Bytes(&[3]uint32{uint32(id >> 32), uint32(id), number}))
}
