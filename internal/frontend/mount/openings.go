package mount

import (
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// The kernel does not say which open a backing file belongs to, but it opens that at once, on the same thread.

const openingRecords ledger.Kind[openingRecord] = 57

// openingRecord is an open that has been answered, and whose backing file has yet to be opened.
type openingRecord struct {
	Handle uint64
	Caller thread.ID
}

type opening struct {
	openingRecord
	record *ledger.Record[openingRecord]
}

// expectBacking comes before the reply to an open. Callers outside the mount's PID namespace all have the id zero, so they take turns.
func (b *backedOpens) expectBacking(r *request, h *handle) error {
	n, saved := h.node, openingRecord{h.id, r.Thread()}
	n.mu.Lock()
	defer n.mu.Unlock()
	for !saved.Caller.IsVisible() && n.opening[saved.Caller].record != nil {
		if err := n.await(r.Context()); err != nil {
			return err
		}
	}
	n.addOpening(opening{saved, openingRecords.Add(b.layer.state.ledger, saved)})
	return nil
}

// addOpening replaces any earlier one of its thread, which must have failed. It needs n.mu.
func (n *node) addOpening(o opening) {
	if failed, is := n.opening[o.Caller]; is {
		failed.record.Delete()
	} else if n.opening == nil {
		n.opening = map[thread.ID]opening{}
	}
	n.opening[o.Caller] = o
}

// handleOpenedBy returns the id of the handle whose backing file a thread is opening, or zero.
func (n *node) handleOpenedBy(caller thread.ID) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.opening[caller].Handle
}

// dropOpening is for a handle that has got its backing file, or is closed, as it is at once if its open has failed. It needs n.mu.
func (n *node) dropOpening(h *handle) {
	for caller, o := range n.opening {
		if o.Handle == h.id {
			o.record.Delete()
			delete(n.opening, caller)
			n.wake()
		}
	}
	if n.handles == 0 {
		n.opening = nil
		n.bare.end()
	}
}

// restoreOpenings follows the restoring of the handles.
func (b *backedOpens) restoreOpenings() {
	for record, saved := range openingRecords.All(b.layer.state.ledger) {
		h := b.layer.handle(saved.Handle)
		if h == nil || h.isHeldBy(backingSide) {
			record.Delete()
			continue
		}
		h.node.mu.Lock()
		h.node.addOpening(opening{saved, record})
		h.node.mu.Unlock()
	}
}
