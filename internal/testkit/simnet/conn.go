package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// window is how many bytes one end may have written that the other has not read.
const window = 1 << 20

// burst is how many bytes arrive together from a host whose speed is limited.
const burst = 16 << 10

const packetBytes = 1448

// segment is one write, or the end of a stream.
type segment struct {
	bytes   []byte
	err     error     // of an ending
	arrives time.Time // zero while it is held back
}

// conn is one end of a connection.
type conn struct {
	net  *Net
	out  *path
	addr address
	peer *conn
	// dialled is set at the end that made the connection.
	dialled bool

	changed  sync.Cond
	inbox    []segment // from the peer, arrived or not
	buffered int
	ending   *segment // follows the inbox
	closed   bool
	sentBy   time.Time // all that has been written, if the speed is limited
	packets  uint32    // that it has sent on a lossy link
	repeats  float64   // among those

	readDeadline, writeDeadline time.Time
}

func (n *Net) newConn(out *path, addr address) *conn {
	c := &conn{net: n, out: out, addr: addr}
	c.changed.L = &n.mu
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.addr }
func (c *conn) RemoteAddr() net.Addr { return c.peer.addr }

// Read and the writes copy without the lock, which all connections share.
func (c *conn) Read(p []byte) (n int, _ error) {
	parts, err := c.receive(len(p))
	for _, part := range parts {
		n += copy(p[n:], part)
	}
	return n, err
}

func (c *conn) receive(most int) ([][]byte, error) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for {
		var next time.Time
		switch {
		case c.closed:
			return nil, opError("read", c.peer.addr, net.ErrClosed)
		case passed(c.readDeadline):
			return nil, opError("read", c.peer.addr, os.ErrDeadlineExceeded)
		case c.out.from.paused:
		case len(c.inbox) > 0:
			if next = c.inbox[0].arrives; passed(next) {
				return c.take(most), nil
			}
		case c.ending != nil:
			if next = c.ending.arrives; passed(next) {
				return nil, c.ending.err
			}
		}
		wait(&c.changed, next, c.readDeadline)
	}
}

func (c *conn) take(most int) (parts [][]byte) {
	n := 0
	for n < most && len(c.inbox) > 0 && passed(c.inbox[0].arrives) {
		first := &c.inbox[0]
		taken := min(most-n, len(first.bytes))
		parts, n = append(parts, first.bytes[:taken]), n+taken
		if first.bytes = first.bytes[taken:]; len(first.bytes) == 0 {
			first.bytes = nil
			c.inbox = c.inbox[1:]
		}
	}
	if c.buffered == window {
		c.peer.changed.Broadcast()
	}
	c.buffered -= n
	return parts
}

func (c *conn) Write(p []byte) (n int, err error) {
	p = bytes.Clone(p)
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for {
		if err := c.writeFailure(); err != nil {
			return n, opError("write", c.peer.addr, err)
		}
		if n += c.send(p[n:]); n == len(p) {
			return n, nil
		}
		var broken time.Time
		if c.ending != nil {
			broken = c.ending.arrives
		}
		wait(&c.changed, broken, c.writeDeadline)
	}
}

// TryWrite implements wire.TryWriter.
func (c *conn) TryWrite(p []byte) int {
	p = bytes.Clone(p)
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	if c.writeFailure() != nil {
		return 0
	}
	return c.send(p)
}

// Packets implements wire.PacketCounter.
func (c *conn) Packets() (sent, resent uint32) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	return c.packets, uint32(c.repeats)
}

func (c *conn) writeFailure() error {
	switch {
	case c.closed:
		return net.ErrClosed
	case passed(c.writeDeadline):
		return os.ErrDeadlineExceeded
	case c.ending != nil && passed(c.ending.arrives):
		return syscall.EPIPE
	}
	return nil
}

// send keeps p.
func (c *conn) send(p []byte) int {
	to := c.peer
	p = p[:min(len(p), window-to.buffered)]
	if len(p) == 0 || c.out.from.paused {
		return 0
	}
	wasEmpty := len(to.inbox) == 0
	if c.out.from.speed == 0 {
		to.inbox = append(to.inbox, segment{bytes: p, arrives: c.arrival(len(p))})
	} else {
		c.trickle(p)
	}
	if c.out.losesOneIn != 0 {
		packets := (len(p) + packetBytes - 1) / packetBytes
		c.packets += uint32(packets)
		c.repeats += float64(packets) / float64(c.out.losesOneIn)
	}
	to.buffered += len(p)
	c.out.from.sent.Messages++
	c.out.from.sent.Bytes += len(p)
	if wasEmpty {
		to.changed.Broadcast()
	}
	to.resetIfUnknown()
	return len(p)
}

func (c *conn) trickle(p []byte) {
	if passed(c.sentBy) || c.sentBy.IsZero() {
		c.sentBy = time.Now()
	}
	for part := range slices.Chunk(p, burst) {
		c.sentBy = c.sentBy.Add(time.Duration(len(part)) * time.Second / time.Duration(c.out.from.speed))
		c.peer.inbox = append(c.peer.inbox, segment{bytes: part, arrives: c.arrival(len(part))})
	}
}

func (c *conn) passes(bytes int) bool {
	return c.out.passes(bytes) && (!c.dialled || !c.out.to.walled || c.out.to == c.out.from)
}

// arrival returns when something sent now would arrive, or zero if it is held back.
func (c *conn) arrival(bytes int) time.Time {
	if !c.passes(bytes) {
		return time.Time{}
	}
	return time.Now().Add(max(0, time.Until(c.sentBy)) + c.net.drawDelay(c.out) + c.net.drawStall(c.out))
}

func (c *conn) sendEnding(err error) {
	if c.peer.ending != nil {
		return
	}
	c.peer.ending = &segment{err: err}
	if !c.out.from.paused {
		c.peer.ending.arrives = c.arrival(0)
	}
	c.peer.changed.Broadcast()
}

// resetIfUnknown is how a machine that has started again answers bytes for a connection that it no longer knows.
func (c *conn) resetIfUnknown() {
	if c.closed && !c.out.from.off && len(c.inbox) > 0 && !c.inbox[0].arrives.IsZero() {
		c.sendEnding(syscall.ECONNRESET)
	}
}

// settle holds back what a cut has caught on its way, and sends again what a heal has freed.
func (c *conn) settle() {
	open := c.peer.out.open()
	reschedule := func(s *segment) {
		if !passed(s.arrives) && c.peer.passes(len(s.bytes)) == s.arrives.IsZero() {
			s.arrives = c.peer.arrival(len(s.bytes))
		}
	}
	for i := range c.inbox {
		reschedule(&c.inbox[i])
	}
	if c.ending != nil && (!open || !c.peer.out.from.paused) {
		reschedule(c.ending)
	}
	c.resetIfUnknown()
	c.changed.Broadcast()
}

// shut closes this end. The peer reads what was sent, and then err.
func (c *conn) shut(err error) {
	if !c.closed {
		c.closed = true
		c.sendEnding(err)
		c.changed.Broadcast()
	}
}

// vanish closes this end without a word, and loses what it had yet to get across.
func (c *conn) vanish() {
	c.closed, c.inbox, c.buffered = true, nil, 0
	to := c.peer
	if lost := slices.IndexFunc(to.inbox, func(s segment) bool { return !passed(s.arrives) }); lost >= 0 {
		for _, s := range to.inbox[lost:] {
			to.buffered -= len(s.bytes)
		}
		to.inbox, to.ending = to.inbox[:lost], nil
	}
}

func (c *conn) Close() error {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	c.shut(io.EOF)
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	return c.setDeadlines(t, &c.readDeadline, &c.writeDeadline)
}
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadlines(t, &c.readDeadline) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writeDeadline) }

func (c *conn) setDeadlines(t time.Time, deadlines ...*time.Time) error {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for _, deadline := range deadlines {
		*deadline = t
	}
	c.changed.Broadcast()
	return nil
}
