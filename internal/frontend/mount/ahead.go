package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// A write of up to MaxIO bytes that the kernel splits is made whole at its first request, from the caller's memory. Its
// later requests are only answered. So no kill, cut or crash can come between its pieces.

// aheadRecord describes those requests.
type aheadRecord struct {
	Node     fusedev.NodeID
	From, To uint64
	Length   uint64 // of the whole call
	Caller   thread.ID
}

type writtenAhead struct {
	aheadRecord
	record *ledger.Record[aheadRecord]
}

// setAhead takes nil once no such request is to come. It needs n.mu.
func (fs *fileSystem) setAhead(n *node, ahead *aheadRecord) {
	if n.ahead != nil {
		n.ahead.record.Delete()
	}
	if n.ahead = nil; ahead != nil {
		n.ahead = &writtenAhead{*ahead, aheadRecords.Add(fs.state.ledger, *ahead)}
	}
}

// answerAhead answers a request whose bytes have been written, and reports whether it was one.
func (fs *fileSystem) answerAhead(r *request, n *node, in *fuse.WriteIn) bool {
	n.mu.Lock()
	ahead, end := n.ahead, in.Offset+uint64(in.Size)
	if n.mu.Unlock(); ahead == nil || ahead.Caller != r.Thread() || in.Offset < ahead.From || end > ahead.To {
		return false
	}
	done := fs.actFor(r)
	seen := transfersOf(r)
	if done(); len(seen) == 1 && seen[0].Length() != ahead.Length { // that call was cut short, and this is another
		return false
	}
	n.mu.Lock()
	if end == ahead.To && n.ahead == ahead {
		n.ahead = nil
		defer ahead.record.Delete() // a successor needs it until the reply
	}
	n.mu.Unlock()
	r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: in.Size}))
	return true
}

func (fs *fileSystem) restoreAhead() {
	for record, saved := range aheadRecords.All(fs.state.ledger) {
		n := fs.node(saved.Node)
		if n == nil {
			record.Delete()
			continue
		}
		n.mu.Lock()
		if n.ahead != nil && n.ahead.From > saved.From { // a crash came just after the last reply of one call, and the start of the next
			record.Delete()
		} else {
			fs.setAhead(n, nil)
			n.ahead = &writtenAhead{saved, record}
		}
		n.mu.Unlock()
	}
}
