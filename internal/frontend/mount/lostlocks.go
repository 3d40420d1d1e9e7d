package mount

import (
	"context"
	"maps"
	"slices"
)

// checkHolders fails with EIO while a handle that can read has lost its lock. All of an inode's descriptors share its pages, and
// sendfile uses them without asking, so nobody may fill one.
func (files *openFiles) checkHolders(ctx context.Context, n *node) error {
	if !files.client.MayHaveLostLocks(n.ino) {
		return nil
	}
	n.mu.Lock()
	open := slices.Collect(maps.Keys(n.open))
	n.mu.Unlock()
	for _, h := range open {
		if !h.reads() {
			continue
		} else if err := h.CheckLocks(ctx); err != nil {
			return err
		}
	}
	return nil
}
