package tether

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	sendBufferBytes = 256 << 10        // writes block once a cut has held back this much
	lingerTime      = 10 * time.Second // how long a closed connection tries to deliver, after the cut
)

// conn acts as TCP does when its packets are dropped. During a cut nothing arrives, not even the peer's close; writes
// succeed until the send buffer is full; and deadlines and Close still work. Afterwards all that was held back is
// delivered, late and in order.
type conn struct {
	net.Conn
	tether   *Tether
	read     func([]byte) (int, error)
	tryWrite func([]byte) int
	arrived  []byte // read from the socket during a cut, and not yet returned; belongs to the one reader

	holding atomic.Bool // deliver is running, and writes must queue behind it; changed under mu
	closed  atomic.Bool // changed under mu
	gap     atomic.Bool // a write has been lost

	mu                          sync.Mutex
	held                        []byte
	readDeadline, writeDeadline time.Time
	changed                     chan struct{} // if not nil, closed when anything above changes
}

func newConn(inner net.Conn, tether *Tether) *conn {
	return &conn{Conn: inner, tether: tether, read: wire.ReadFunc(inner), tryWrite: wire.TryWriteFunc(inner)}
}

func (c *conn) Read(p []byte) (n int, err error) {
	if len(c.arrived) == 0 {
		n, err = c.read(p)
		if c.closed.Load() {
			return 0, net.ErrClosed
		}
		if !c.tether.Cut() {
			return n, err
		}
		c.arrived = append(c.arrived, p[:n]...)
	}
	for c.tether.Cut() {
		c.mu.Lock()
		if err := c.waitAndUnlock(c.readDeadline, c.tether.whenHealed()); err != nil {
			return 0, err
		}
	}
	n = copy(p, c.arrived)
	c.arrived = c.arrived[n:]
	return n, err
}

func (c *conn) flowing() bool { return !c.tether.Cut() && !c.holding.Load() }

func (c *conn) Write(p []byte) (int, error) {
	if lost, err := c.loses(p); lost {
		return len(p), err
	}
	for !c.flowing() {
		c.mu.Lock()
		if len(c.held) < sendBufferBytes && !c.closed.Load() {
			c.held = append(c.held, p...)
			c.hold()
			c.mu.Unlock()
			return len(p), nil
		}
		if err := c.waitAndUnlock(c.writeDeadline, nil); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}

// TryWrite implements wire.TryWriter. During a cut it takes nothing, which leaves the bytes to Write.
func (c *conn) TryWrite(p []byte) int {
	if lost, _ := c.loses(p); lost || !c.flowing() { // Write deals with it
		return 0
	}
	return c.tryWrite(p)
}

// ReadFrom keeps sendfile within reach of net/http. A body that has begun when the cut comes counts as already sent.
func (c *conn) ReadFrom(r io.Reader) (int64, error) {
	if c.flowing() {
		return io.Copy(c.Conn, r)
	}
	return io.Copy(struct{ io.Writer }{c}, r)
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	c.wake()
	if c.flowing() {
		return c.Conn.Close()
	}
	c.hold()
	return c.Conn.SetDeadline(time.Now()) // releases calls that wait in the socket
}

// hold needs mu.
func (c *conn) hold() {
	if !c.holding.Swap(true) {
		go c.deliver()
	}
}

// deliver sends what a cut held back, the close included.
func (c *conn) deliver() {
	for {
		<-c.tether.whenHealed()
		c.mu.Lock()
		data, closed := c.held, c.closed.Load()
		c.held = nil
		c.wake()
		if len(data) == 0 {
			if closed {
				c.Conn.Close()
			} else {
				_ = c.Conn.SetWriteDeadline(c.writeDeadline) // a broken socket shows at the next write
			}
			c.holding.Store(false)
			c.mu.Unlock()
			return
		}
		var deadline time.Time
		if closed {
			deadline = time.Now().Add(lingerTime)
		}
		err := c.Conn.SetWriteDeadline(deadline)
		c.mu.Unlock()
		if err == nil {
			_, err = c.Conn.Write(data)
		}
		if err != nil {
			c.Conn.Close() // nothing may follow a gap
		}
	}
}

func (c *conn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return net.ErrClosed
	}
	c.readDeadline = deadline
	c.wake()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = deadline
	c.wake()
	if c.holding.Load() {
		return nil // deliver applies it when it is done
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// wake needs mu.
func (c *conn) wake() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// waitAndUnlock releases mu, and returns nil once the connection has changed or event has come.
func (c *conn) waitAndUnlock(deadline time.Time, event <-chan struct{}) error {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed, closed := c.changed, c.closed.Load()
	c.mu.Unlock()
	if closed {
		return net.ErrClosed
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-changed:
	case <-event:
	case <-expired:
		return os.ErrDeadlineExceeded
	}
	return nil
}
