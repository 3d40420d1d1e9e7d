package mount

import (
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// KnownInodes is an extended attribute whose value is how many inodes the kernel knows.
const KnownInodes = "user.test-known-inodes"

func init() {
	getxattr := operations[fusedev.Getxattr]
	operations[fusedev.Getxattr] = func(fs *fileSystem, r *request, n *node) error {
		_, rest := fusedev.Parse[fuse.GetXAttrIn](r)
		if name, _ := fusedev.CutName(rest); name != KnownInodes {
			return getxattr(fs, r, n)
		}
		past := &fs.snapshots.nodes
		fs.mu.RLock()
		defer fs.mu.RUnlock()
		past.mu.Lock()
		defer past.mu.Unlock()
		r.Reply([]byte(strconv.Itoa(len(fs.nodes) + len(past.byID))))
		return nil
	}
}
