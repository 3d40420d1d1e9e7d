package wire

import (
	"bytes"
	"sync"
)

// Pieces up to these sizes are copied as they are queued. A message's copy frees its buffer at once.
const (
	largestCopiedMessage = 8 << 10
	largestCopiedPart    = 512
)

// outbox is a run of frames to send. Small pieces are copied together, and large ones only referred to.
type outbox struct {
	small []byte
	large []largePiece
	size  int     // of what has not been taken
	loans []*loan // to repay once all has been taken

	smallTaken, largeTaken int
}

// largePiece belongs just before small[at].
type largePiece struct {
	at    int
	call  callID
	bytes []byte
}

var outboxes = sync.Pool{New: func() any { return new(outbox) }}

// add takes over body's message buffer, and returns the size of the frame.
func (o *outbox) add(h header, body outgoing) int {
	if body.message != nil {
		h.messageSize, h.payloadSize = uint32(len(body.message.bytes)), uint32(body.payloadSize)
	}
	o.small = h.append(o.small)
	o.size += headerSize + h.size()
	if body.message != nil && o.addPiece(h.call, body.message.bytes, largestCopiedMessage) {
		body.message.release()
	}
	for _, part := range body.payload {
		o.addPiece(h.call, part, largestCopiedPart)
	}
	if body.loan != nil {
		o.loans = append(o.loans, body.loan)
	}
	return headerSize + h.size()
}

func (o *outbox) addPiece(call callID, piece []byte, largestCopied int) (copied bool) {
	if len(piece) > largestCopied {
		o.large = append(o.large, largePiece{len(o.small), call, piece})
		return false
	}
	o.small = append(o.small, piece...)
	return true
}

// copyPieces makes the outbox, which may be nil, independent of a call's buffers.
func (o *outbox) copyPieces(call callID) {
	if o == nil {
		return
	}
	for i := o.largeTaken; i < len(o.large); i++ {
		if piece := &o.large[i]; piece.call == call {
			piece.bytes = bytes.Clone(piece.bytes)
		}
	}
}

// takeRecord removes the bytes for one TLS record, and joins them in scratch if they are in several pieces.
func (o *outbox) takeRecord(scratch []byte) []byte {
	record := o.take(recordSize)
	if len(record) == recordSize || o.size == 0 {
		return record
	}
	for record = append(scratch[:0], record...); len(record) < recordSize && o.size > 0; {
		record = append(record, o.take(recordSize-len(record))...)
	}
	return record
}

// take removes the next bytes that lie together, at most limit of them.
func (o *outbox) take(limit int) (taken []byte) {
	end := len(o.small)
	if o.largeTaken < len(o.large) {
		end = o.large[o.largeTaken].at
	}
	if o.smallTaken < end {
		taken = o.small[o.smallTaken:min(end, o.smallTaken+limit)]
		o.smallTaken += len(taken)
	} else {
		next := &o.large[o.largeTaken]
		taken = next.bytes[:min(limit, len(next.bytes))]
		if next.bytes = next.bytes[len(taken):]; len(next.bytes) == 0 {
			next.bytes = nil
			o.largeTaken++
		}
	}
	o.size -= len(taken)
	return taken
}

// release is for an outbox that has been emptied.
func (o *outbox) release() {
	for _, l := range o.loans {
		l.repay()
	}
	clear(o.loans)
	if cap(o.small) <= largestPooledBuffer {
		*o = outbox{small: o.small[:0], large: o.large[:0], loans: o.loans[:0]}
		outboxes.Put(o)
	}
}
