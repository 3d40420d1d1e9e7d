package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// A descriptor that only writes cannot be mapped. So the one that creates a file gets no backing file, which would take a fifth
// of the create's time, all under the folder's lock. The kernel fails such an open if one with a backing file ends first
// (fuse_file_io_open in fs/fuse/iomode.c). The file's next open therefore waits until the creator is known to have got that far.

const bareOpenRecords ledger.Kind[bareOpenRecord] = 43

// bareOpenRecord is such an open that may not have ended. Its caller has the folder's lock until it has.
type bareOpenRecord struct{ Node, Dir fusedev.NodeID }

// bareOpen is a node's, or zero. The node's lock guards it.
type bareOpen struct {
	dir    fusedev.NodeID
	record *ledger.Record[bareOpenRecord]
}

func (o *bareOpen) end() {
	if o.record != nil {
		o.record.Delete()
		*o = bareOpen{}
	}
}

// goesBare reports whether an open needs no backing file. If it does need one, it may have it on return.
func (b *backedOpens) goesBare(r *request, h *handle) (bool, error) {
	n := h.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.Op() == fusedev.Create { // It has the folder's lock itself, so an earlier create there has ended.
		bare := !h.reads() && n.backing == nil && n.handles == 1
		if n.bare.end(); bare {
			n.bare = bareOpen{r.Node(), bareOpenRecords.Add(b.layer.state.ledger, bareOpenRecord{n.id, r.Node()})}
		}
		return bare, nil
	}
	if n.bare.record == nil {
		return false, nil
	}
	awaited := n.bare
	b.layer.background.Go(func() {
		if dir := b.layer.node(awaited.dir); dir != nil {
			b.layer.awaitDirLock(dir)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.bare == awaited {
			n.bare.end()
		}
		n.wake()
	})
	for n.bare == awaited {
		if n.await(r.Context()) != nil {
			return false, unix.EINTR
		}
	}
	return false, nil
}

// restoreBareOpens needs names.mu, and comes before any other use of the nodes.
func (b *backedOpens) restoreBareOpens() {
	for record, saved := range bareOpenRecords.All(b.layer.state.ledger) {
		if n := b.layer.nodes[saved.Node]; n != nil {
			n.bare = bareOpen{saved.Dir, record}
		} else {
			record.Delete()
		}
	}
}
