package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// A write of up to MaxIO bytes that the kernel splits is made whole at its first request, from the caller's memory. Its
// later requests are only answered. So no kill, cut or crash can come between its pieces. A record can outlive its call, so a request
// counts as a piece only while its thread is seen in that call.

// aheadRecord describes those requests.
type aheadRecord struct {
	Node     fusedev.NodeID
	From, To uint64
	Length   uint64 // of the whole call
	Caller   thread.ID
	// Last is the request of the last piece, once that has come. It counts only if NotTo is ^To, since 0.4.0 sets neither.
	Last, NotTo uint64
}

func (a *aheadRecord) isSpent() bool { return a.NotTo == ^a.To }

// isLaterThan orders the records of two calls. A crash leaves both if it comes before the first is deleted.
func (a *aheadRecord) isLaterThan(b *aheadRecord) bool {
	if b.isSpent() {
		return !a.isSpent() || a.Last > b.Last
	}
	return !a.isSpent() && a.From > b.From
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

// afterLastPiece lets a test crash between that reply and the end of its record.
var afterLastPiece = func() {}

// answerAhead answers a request whose bytes have been written, and reports whether it was one.
func (fs *fileSystem) answerAhead(r *request, n *node, in *fuse.WriteIn) bool {
	n.mu.Lock()
	ahead, end := n.ahead, in.Offset+uint64(in.Size)
	if n.mu.Unlock(); ahead == nil || ahead.Caller != r.Thread() || in.Offset < ahead.From || end > ahead.To {
		return false
	}
	if ahead.isSpent() && ahead.Last != r.Unique {
		return false
	}
	done := fs.actFor(r)
	isPiece := ahead.isSpent() || waitsInWriteOf(r, ahead.Length)
	if done(); !isPiece {
		return false
	}
	n.mu.Lock()
	if end == ahead.To && n.ahead == ahead {
		n.ahead = nil
		ahead.record.Update(func(a *aheadRecord) { a.Last = r.Unique })
		ahead.record.Update(func(a *aheadRecord) { a.NotTo = ^a.To })
		defer ahead.record.Delete() // a successor needs it until the reply
		defer afterLastPiece()
	}
	n.mu.Unlock()
	r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: in.Size}))
	return true
}

// waitsInWriteOf reports whether a request's thread is seen in a synchronous write of some length. It needs actFor.
func waitsInWriteOf(r *request, length uint64) bool {
	const looks = 50 // One can take a thread that is slow to fall asleep for one that has gone on.
	for range looks {
		if call, err := r.Thread().Call(r.Context()); err == nil {
			seen := r.Thread().Transfers(call)
			return len(seen) == 1 && seen[0].Writes && !seen[0].Async && seen[0].Length() == length
		}
	}
	return false
}

func (fs *fileSystem) restoreAhead() {
	for record, saved := range aheadRecords.All(fs.state.ledger) {
		n := fs.node(saved.Node)
		if n == nil {
			record.Delete()
			continue
		}
		n.mu.Lock()
		if n.ahead != nil && n.ahead.isLaterThan(&saved) {
			record.Delete()
		} else {
			fs.setAhead(n, nil)
			n.ahead = &writtenAhead{saved, record}
		}
		n.mu.Unlock()
	}
}
