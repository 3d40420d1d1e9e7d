package wire

import "sync"

// largestCopy is the size up to which copying a piece costs less than giving it a TLS record of its own.
const largestCopy = 8 << 10

// outbox is a run of frames to send. Small pieces are copied together, and large ones only referred to.
type outbox struct {
	small []byte
	large []largePiece
	size  int

	smallTaken, largeTaken int
}

// largePiece belongs just before small[at].
type largePiece struct {
	at    int
	bytes []byte
}

var outboxes = sync.Pool{New: func() any { return new(outbox) }}

// add takes over body's message buffer.
func (o *outbox) add(h header, body outgoing) {
	if body.message != nil {
		h.messageSize, h.payloadSize = uint32(len(body.message.bytes)), uint32(body.payloadSize)
	}
	o.small = h.append(o.small)
	o.size += headerSize + h.size()
	if body.message != nil && o.addPiece(body.message.bytes) {
		body.message.release()
	}
	for _, part := range body.payload {
		o.addPiece(part)
	}
}

func (o *outbox) addPiece(piece []byte) (copied bool) {
	if len(piece) > largestCopy {
		o.large = append(o.large, largePiece{len(o.small), piece})
		return false
	}
	o.small = append(o.small, piece...)
	return true
}

// take removes the next bytes, at most limit of them. It returns none once the outbox is empty.
func (o *outbox) take(limit int) []byte {
	end := len(o.small)
	if o.largeTaken < len(o.large) {
		next := &o.large[o.largeTaken]
		if next.at == o.smallTaken {
			taken := next.bytes[:min(limit, len(next.bytes))]
			if next.bytes = next.bytes[len(taken):]; len(next.bytes) == 0 {
				next.bytes = nil
				o.largeTaken++
			}
			return taken
		}
		end = next.at
	}
	taken := o.small[o.smallTaken:min(end, o.smallTaken+limit)]
	o.smallTaken += len(taken)
	return taken
}

// release is for an outbox that has been emptied.
func (o *outbox) release() {
	if cap(o.small) <= largestPooledBuffer {
		*o = outbox{small: o.small[:0], large: o.large[:0]}
		outboxes.Put(o)
	}
}
