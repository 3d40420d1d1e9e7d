package mount

import (
	"errors"

	"golang.org/x/sys/unix"
)

// checkKept fails with EIO if a salvage may have given up changes that were made through the handle. A salvage outlasts
// every lease, so it waits for the cluster only if the one on the file's size has run out.
func (fs *fileSystem) checkKept(r *request, h *handle) error {
	if !h.writes() {
		return nil
	}
	n := h.node
	if !n.isSizeLeased() {
		if err := fs.sizes.lease(r.Context(), n); errors.Is(err, unix.ESTALE) {
			return unix.EIO
		} else if err != nil {
			return err
		}
	}
	n.mu.Lock()
	newest := max(n.inode.Version, n.sizeVersion)
	n.mu.Unlock()
	return h.CheckKept(r.Context(), userOf(r), newest)
}

// checkKeptAtClose lets only the process that has made the last write wait, and not as it exits. Others, such as a child
// that closes what it has inherited, learn of a salvage once the mount has heard from the shard.
func (fs *fileSystem) checkKeptAtClose(r *request, h *handle, closer uint64) error {
	switch {
	case h.node.isSizeLeased() || h.writer.Load() == closer && r.Thread().GoesOn():
		return fs.checkKept(r, h)
	case h.writes() && h.node.gone.Load():
		return unix.EIO
	}
	return nil
}

func (n *node) isSizeLeased() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sizeLease.Until() > leaseClock.Now()
}
