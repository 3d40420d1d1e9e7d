package wire

import (
	"errors"
	"time"
)

// crowdMemory is for how many frames a link counts as crowded after two have arrived together.
const crowdMemory = 2

// receive passes each frame's header to handle, which reads the body, until the link fails. It returns the cause,
// or nil if the reading has moved to another goroutine.
func (l *link) receive(handle func(header) error) error {
	for {
		h, err := l.readHeader()
		switch {
		case err != nil:
		case h.kind == framePong && h.call == queuedCall && l.onReassurance != nil:
			l.onReassurance()
		case h.kind == framePong && h.call == lateCall && l.onLateCall != nil:
			l.onLateCall()
		case h.kind == framePong:
			if l.ponged.Store(true); h.call == behindCall && l.onCrawl != nil {
				l.onCrawl()
			}
		case h.kind == framePing:
			l.pong(l.kindOfPong())
		default:
			err = handle(h)
		}
		if errors.Is(err, errReadingMoved) {
			return nil
		}
		if err != nil {
			return l.close(err)
		}
	}
}

func (l *link) readHeader() (header, error) {
	reads := l.socket.reads
	l.answering = false
	if err := l.read(l.scratch[:]); err != nil {
		return header{}, err
	}
	l.crowding = max(l.crowding-1, 0)
	if l.socket.reads == reads {
		l.crowding = crowdMemory
	}
	l.crowded.Store(l.crowding > 0)
	h, err := parseHeader(&l.scratch)
	if l.answering = h.kind != frameNotice && (h.kind != framePing || !l.timeout.needsPong); l.answering {
		l.heard.Store(true)
	}
	if l.socket.expected = h.size(); l.answering && h.size() >= recordSize {
		l.frameEnds.Store(l.received.Load() + uint64(h.size()))
		l.flow.received.Add(uint64(h.size()))
	}
	l.noteStamp(h)
	return h, err
}

// read fills p.
func (l *link) read(p []byte) error {
	for len(p) > 0 {
		n, err := l.tls.Read(p)
		if p = p[n:]; err != nil && len(p) > 0 {
			return err
		}
		if l.socket.expected -= n; l.answering {
			l.received.Add(uint64(n))
			l.heard.Store(true)
		}
		l.acknowledge(n)
	}
	return nil
}

// acknowledge shows life during a long transfer, behind which the peer's pings are stuck. It does so sooner if that is slow.
func (l *link) acknowledge(received int) {
	if l.unacknowledged += received; l.unacknowledged < recordSize {
		return
	}
	call := l.kindOfPong()
	if call != behindCall && l.unacknowledged < 4*recordSize {
		return
	}
	l.unacknowledged = 0
	if time.Since(l.acknowledgedAt) >= watchTick {
		l.acknowledgedAt = time.Now()
		l.pong(call)
	}
}

func (l *link) kindOfPong() callID {
	if l.isBehind != nil && l.isBehind() {
		return behindCall
	}
	return 0
}

// pong adds nothing while an earlier one is still queued.
func (l *link) pong(call callID) {
	l.mu.Lock()
	if l.sealedBytes.Load() < l.lastPong {
		l.mu.Unlock()
		return
	}
	l.lastPong = l.sendAndUnlock(header{kind: framePong, call: call}, outgoing{})
}

func (l *link) readMessage(h header) (*buffer, error) {
	message := newBuffer(int(h.messageSize))
	return message, l.read(message.bytes)
}

// readBody puts the payload in a pooled buffer if it is only lent.
func (l *link) readBody(h header, lend bool) (body incoming, err error) {
	if body.message, err = l.readMessage(h); err != nil || h.payloadSize == 0 {
		return body, err
	}
	if lend && h.payloadSize <= largestLoan {
		body.loan = newLoan(int(h.payloadSize))
		body.payload = body.loan.bytes[:h.payloadSize:h.payloadSize]
	} else {
		body.payload = make([]byte, h.payloadSize)
	}
	return body, l.read(body.payload)
}

// readPieces passes the next size bytes to use, which must not keep them.
func (l *link) readPieces(size int, use func(offset int, piece []byte)) error {
	scratch := newBuffer(recordSize)
	defer scratch.release()
	for offset := 0; offset < size; offset += recordSize {
		piece := scratch.bytes[:min(recordSize, size-offset)]
		if err := l.read(piece); err != nil {
			return err
		}
		use(offset, piece)
	}
	return nil
}

func (l *link) discardBody(h header) error { return l.readPieces(h.size(), func(int, []byte) {}) }
