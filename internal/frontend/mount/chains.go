package mount

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel sends a long write one request at a time, and each would wait for its commit. So a request also writes the next
// few, from the caller's memory, as one fsclient chain. It is answered once all are durable, and they are then only answered,
// as in ahead.go. Nothing is answered before it is saved.
//
// The kernel counts only the requests that it has sent. So nothing is written ahead unless those are sure to come: see isSteady.

// RuleLoneWriters keeps a write from landing more than it reports.
var RuleLoneWriters = rule.Declare("only a process that is alone with its file has pieces written ahead")

const (
	// chainsEndWithin bounds a stopping mount's wait for the rest of the calls that have been written ahead.
	chainsEndWithin = 3 * time.Second

	chainBytes = fsclient.MaxChain * fusedev.MaxIO
	// mostChainBytes bounds the memory of all chains. Past it, a request is written alone.
	mostChainBytes = 64 << 20
)

// Each piece after the first needs a receipt in the request's further notes.
const _ = uint(fusedev.MostFurtherNotes - (fsclient.MaxChain - 1))

var chainBuffers = sync.Pool{New: func() any { return new([chainBytes]byte) }}

// chainRoom counts the chains that may yet begin.
type chainRoom struct {
	all  int64
	free atomic.Int64
}

func (c *chainRoom) enable(opts *Options) {
	c.all = min(cmp.Or(opts.WriteBytes/2, mostChainBytes), mostChainBytes) / chainBytes
	c.free.Store(c.all)
}

// take gives a chain its buffer, or reports false. release must follow, and does nothing without a buffer.
func (c *chainRoom) take(into *chain) bool {
	if c.free.Add(-1) < 0 {
		c.free.Add(1)
		return false
	}
	into.buffer, _ = chainBuffers.Get().(*[chainBytes]byte)
	return true
}

func (c *chainRoom) release(of *chain) {
	if of != nil && of.buffer != nil {
		chainBuffers.Put(of.buffer)
		c.free.Add(1)
	}
}

// chain is the pieces that one request writes together.
type chain struct {
	call   *thread.Transfer // It is nil for a copy.
	start  uint64           // is the offset of the call
	pieces []fsclient.Piece // A replayed request has none.
	buffer *[chainBytes]byte
}

func (c *chain) length() (total uint64) {
	if c != nil {
		for _, piece := range c.pieces {
			total += uint64(len(piece.Data))
		}
	}
	return total
}

// mayChain must allow each chain, since only a successor of this release can take one over.
func (ops *writeOps) mayChain() bool {
	return ops.client.MayChain() && ops.state.noteLevel(ops.client.Level())
}

// lengthOf returns as much of a transfer's length as the kernel takes in one call (MAX_RW_COUNT in linux/fs.h).
func lengthOf(t *thread.Transfer) uint64 { return min(t.Length(), math.MaxInt32&^(pageSize-1)) }

// loadChain returns nil unless the kernel is sure to follow the request with more of the same call. Otherwise release must
// follow.
func (ops *writeOps) loadChain(w *writeRequest, t *thread.Transfer) *chain {
	// With one buffer, a request that is full but for the start of a page is followed by wholly full ones.
	if t == nil || len(t.Buffers) != 1 || w.length() <= fusedev.MaxIO-pageSize || t.Length() <= fusedev.MaxIO {
		return nil
	}
	start, ok := w.offsetOf(t)
	if !ok || w.in.Offset < start || w.in.Offset+w.length() >= start+lengthOf(t) {
		return nil
	}
	c := &chain{call: t, start: start}
	if w.Replayed() {
		return c
	}
	length := min(start+lengthOf(t)-w.in.Offset, w.length()+chainBytes-fusedev.MaxIO)
	savesLater := ops.saver.limit != 0 && w.in.Flags&unix.O_DSYNC == 0
	if savesLater || !ops.mayChain() || !ops.isSteady(w, c, length) || !w.Thread().MayGrowFilesTo(w.in.Offset+length) || isFollowed(w.request) {
		return nil
	} else if !ops.chainRoom.take(c) {
		return nil
	}
	c.pieces = []fsclient.Piece{{Data: c.buffer[:w.length()]}}
	for part := range slices.Chunk(c.buffer[w.length():length], fusedev.MaxIO) {
		c.pieces = append(c.pieces, fsclient.Piece{Data: part})
	}
	if ops.stopping.Load() || !ops.loadPieces(w, c) { // A stop that comes later sees the room taken.
		ops.chainRoom.release(c)
		return nil
	}
	c.pieces[0].Data = w.data
	c.addReceipts(w.request)
	return c
}

// isSteady reports whether nobody can end a call within the next so many bytes, and leave somebody with too small a count. Another
// thread could unmap the buffer, and anyone could truncate a file that backs it. A killed caller learns nothing, but whoever
// shares its descriptor would see the offset. The request's own bytes show that the kernel may read their mapping.
func (ops *writeOps) isSteady(w *writeRequest, c *chain, length uint64) bool {
	if RuleLoneWriters.Kept() && (ops.handle(w.in.Fh).openedBy != w.Thread() || !w.Thread().IsAlone()) {
		return false
	}
	at := c.call.Buffers[0].From + w.in.Offset - c.start
	return w.Thread().AnonymousUntil(at+w.length()-1) >= at+length
}

// awaitChains is for a mount that is stopping, and would refuse the requests whose bytes it has written.
func (ops *writeOps) awaitChains() {
	for began := time.Now(); ops.hasChains() && time.Since(began) < chainsEndWithin; {
		time.Sleep(time.Millisecond)
	}
}

func (ops *writeOps) hasChains() bool {
	if ops.chainRoom.free.Load() < ops.chainRoom.all { // A chain leaves its record before it gives back its room.
		return true
	}
	ops.mu.RLock()
	all := slices.Collect(maps.Values(ops.nodes))
	ops.mu.RUnlock()
	return slices.ContainsFunc(all, func(n *node) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.ahead != nil && n.writable > 0 && n.ahead.Length > fusedev.MaxIO && !n.ahead.Caller.HasEnded()
	})
}

func (c *chain) addReceipts(r *request) {
	c.pieces[0].Receipt = receiptIn(r.Notes())
	notes := r.BeginFurtherNotes()
	for i := range c.pieces[1:] {
		c.pieces[i+1].Receipt = receiptIn(&notes[i])
	}
}

// loadPieces fills a chain from the caller's memory, all pieces at once. It reports false if that fails, or if the first is not
// the request's, since an asynchronous request may have come from the same thread.
func (ops *writeOps) loadPieces(w *writeRequest, c *chain) bool {
	var failed atomic.Bool
	var loading sync.WaitGroup
	at := c.call.Buffers[0].From + w.in.Offset - c.start
	for i, piece := range c.pieces {
		part := *c.call
		part.Buffers = []thread.Range{{From: at, To: at + uint64(len(piece.Data))}}
		at = part.Buffers[0].To
		loading.Go(func() {
			defer ops.actFor(w.request)()
			if !part.Load(piece.Data) || i == 0 && !bytes.Equal(piece.Data, w.data) {
				failed.Store(true)
			}
		})
	}
	loading.Wait()
	return !failed.Load()
}

// write makes the request's own piece, and as many more as it can. A later piece that is refused is left to its own request.
func (c *chain) write(r *request, h *handle, user fsop.User, offset uint64) (fsclient.Written, error) {
	written, err := h.WriteChain(r.Context(), user, offset, c.pieces)
	if written.Bytes > 0 && !fsclient.LeavesDoubt(err) {
		err = nil
	}
	return written, err
}

// resumeChain follows the write of a replayed request. It adds the later pieces that a predecessor has made, so that none is
// made twice, and withdraws the rest.
func resumeChain(r *request, h *handle, written fsclient.Written) (fsclient.Written, error) {
	for _, notes := range r.FurtherNotes() {
		if made, err := h.SettlePiece(r.Context(), receiptIn(notes)); err != nil {
			return written, err
		} else if made.Bytes > 0 {
			written = fsclient.Written{Bytes: written.Bytes + made.Bytes, End: made.End, Attr: made.Attr}
		}
	}
	return written, nil
}

// ahead describes the requests after r that have been written, or returns nil.
func (c *chain) ahead(r *request, n *node, from, to uint64) *writtenAhead {
	if c == nil || to <= from {
		return nil
	}
	return &writtenAhead{
		aheadRecord: aheadRecord{Node: n.id, From: from, To: to, Length: to - c.start, Caller: r.Thread(), Unwritten: uint32(c.start + lengthOf(c.call) - to)},
		made:        &wholeWrite{buffers: c.call.Buffers},
	}
}
