package mount

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// Only a copy is written in chains, since its count is the mount's own. The kernel counts a write's bytes by the requests that it
// has sent, so a piece that was written ahead of its request could land uncounted. See journal/long-writes.md.

const (
	chainBytes = fsclient.MaxChain * fusedev.MaxIO
	// mostChainBytes bounds the memory of all chains. Past it, pieces are written alone.
	mostChainBytes = 64 << 20
)

// Each piece after the first needs a receipt in the request's further notes.
const _ = uint(fusedev.MostFurtherNotes - (fsclient.MaxChain - 1))

type chainBuffer [chainBytes]byte

var chainBuffers = sync.Pool{New: func() any { return new(chainBuffer) }}

// chainRoom counts the chains that may yet begin.
type chainRoom struct{ free atomic.Int64 }

func (c *chainRoom) enable(opts *Options) {
	c.free.Store(min(cmp.Or(opts.WriteBytes/2, mostChainBytes), mostChainBytes) / chainBytes)
}

// take provides a buffer unless there is one, or reports false. release must follow, and does nothing without a buffer.
func (c *chainRoom) take(buffer **chainBuffer) bool {
	if *buffer != nil {
		return true
	} else if c.free.Add(-1) < 0 {
		c.free.Add(1)
		return false
	}
	*buffer, _ = chainBuffers.Get().(*chainBuffer)
	return true
}

func (c *chainRoom) release(buffer **chainBuffer) {
	if *buffer != nil {
		chainBuffers.Put(*buffer)
		c.free.Add(1)
	}
}

func furtherReceipts(r *request) (receipts []*fsclient.Receipt) {
	for _, notes := range r.FurtherNotes() {
		receipts = append(receipts, receiptIn(notes))
	}
	return receipts
}

// inheritChain follows the piece of a replayed write, which release 0.6.0 may have sent with later ones. It takes in those that
// were made and withdraws the rest. It describes their requests, which are then only answered, or returns nil.
func inheritChain(w *writeRequest, h *handle, call *writeCall, written *fsclient.Written) (*writtenAhead, error) {
	last, err := h.SettleChain(w.Context(), furtherReceipts(w.request))
	if last.Bytes == 0 || err != nil {
		return nil, err
	} else if written.Attr = last.Attr; call.plain == nil {
		return nil, nil
	}
	start, ok := w.offsetOf(call.plain)
	if !ok {
		return nil, nil
	}
	written.End = last.End
	return &writtenAhead{
		aheadRecord: aheadRecord{
			Node: w.node.id, From: w.in.Offset + w.length(), To: last.End, Length: last.End - start, Caller: w.Thread(),
			Unwritten: uint32(start + lengthOf(call.plain) - last.End),
		},
		made: &wholeWrite{buffers: call.plain.Buffers},
	}, nil
}
