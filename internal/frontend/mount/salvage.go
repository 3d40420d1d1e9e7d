package mount

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// draftRecords has the mount's last write to each file that its client remembers, so that a successor's rename or link is
// refused too if a salvage has lost that write.
const draftRecords ledger.Kind[fsclient.Draft] = 40

func (s *State) keepDraft(d fsclient.Draft) fsclient.DraftRecord {
	return draftRecords.Add(s.ledger, d)
}

// drafts returns those that predecessors have left.
func (s *State) drafts() map[fsclient.Draft]fsclient.DraftRecord {
	left := map[fsclient.Draft]fsclient.DraftRecord{}
	for record, d := range draftRecords.All(s.ledger) {
		left[d] = record
	}
	return left
}

// expectAt tells the client which file the kernel holds at a name, if it holds one. The client's own cache is not enough
// for a rename: it keeps no name of a busy folder, and none that only a predecessor has looked up.
func expectAt(client *fsclient.Client, at slot, file *node) {
	if file != nil && !file.isDir {
		client.ExpectName(fsop.Key{Ino: at.dir.ino, Kind: fsop.KindName, Name: at.cookie}, file.ino)
	}
}

// checkKept fails with EIO if a salvage may have given up changes that were made through the handle. A salvage outlasts
// every lease, so it waits for the cluster only if the one on the file's size has run out.
func (files *openFiles) checkKept(r *request, h *handle) error {
	if !h.writes() {
		return nil
	}
	n := h.node
	if !n.isSizeLeased() {
		if err := files.sizes.lease(r.Context(), n); errors.Is(err, unix.ESTALE) {
			return h.CheckKeptOutOfReach(r.Context())
		} else if err != nil {
			return err
		}
	}
	return h.CheckKept(r.Context(), userOf(r), n.newestVersion())
}

// RuleNoFillAcrossUndo keeps a mapping from before a salvage from the pages that a later open would fill.
var RuleNoFillAcrossUndo = rule.Declare("no page is filled while a descriptor from before an undone write is open")

// hasUndoneReader reports whether a handle that can read is from before a salvage that undid a write to the file. All of
// an inode's descriptors share its pages, and use them without asking, so nobody may fill one. It needs n.mu, and a lease on the size.
func (n *node) hasUndoneReader() bool {
	if n.inode.UndoneAt == 0 || !RuleNoFillAcrossUndo.Kept() {
		return false
	}
	for h := range n.open {
		if h.reads() && h.OpenedBefore(n.inode.UndoneAt) {
			return true
		}
	}
	return false
}

// newestVersion returns the highest version of the file that the mount has seen.
func (n *node) newestVersion() ident.Pos {
	n.mu.Lock()
	defer n.mu.Unlock()
	return max(n.inode.Version, n.inode.DataVersion, n.size.Version())
}

// checkKeptAtClose waits for the cluster only in a process that may have changed the file, and that will see the result.
// Others, such as a child that closes what it has inherited, learn of a salvage once the mount has heard from the shard.
func (files *openFiles) checkKeptAtClose(r *request, h *handle, closer uint64) error {
	switch {
	case !h.writes():
		return nil
	case h.node.isSizeLeased() || h.node.changers.mayInclude(closer) && r.Thread().MaySeeCloseFail():
		return files.checkKept(r, h)
	case h.node.gone.Load() && r.Thread().MaySeeCloseFail():
		return h.CheckKeptOutOfReach(r.Context())
	case h.node.gone.Load():
		return unix.EIO
	}
	return nil
}

func (n *node) isSizeLeased() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sizeLease.Until() > leaseClock.Now()
}
