package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// Capabilities are what only some kernels, or only root, give a mount. It tries each, and does without one that is refused.
type Capabilities struct {
	Handles bool // Root can open an inode by its handle, and so reach a file that has no name.
	Backing bool // From Linux 6.9 an open can name a backing file, which allows read-only shared mappings by default.
	Prune   bool // From Linux 6.18 the kernel forgets inodes on request, which tells the files that it holds from those that it caches.
}

// askToForget has the kernel forget those of the inodes that nothing uses. It fails with EINVAL where the kernel cannot.
func (s *services) askToForget(nodes []fusedev.NodeID) error {
	if s.withheld.Prune {
		return unix.EINVAL
	}
	return s.conn.Prune(nodes)
}
