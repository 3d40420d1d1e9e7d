package wire

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/hosts"
	"github.com/shoal-fs/shoal/internal/base/level"
)

const (
	// dialTimeout covers connecting and the handshake, but not the time for which a busy process at either end keeps that waiting.
	dialTimeout = 3 * time.Second
	// connectAgain is how soon a second attempt to connect joins one that hangs. The kernel would wait far longer to
	// repeat a packet lost in a cut that has since healed.
	connectAgain = 250 * time.Millisecond
)

var errDialTimeout = errors.New("no answer for " + dialTimeout.String())

// Connect sets up connections to a node before any call needs them. A failure is left for a call to find.
func (c *Client) Connect(ctx context.Context, addr string, lanes ...Lane) {
	for i := 0; i < len(lanes) && addr != c.selfAddr && c.handshakes.awaitSpare(ctx) == nil; i++ {
		if _, err := c.connection(ctx, endpoint{addr, lanes[i]}); err != nil {
			return
		}
	}
}

// Resolve waits until a dial of addr need not wait for a name server. It returns the addresses of a name that stands for several
// nodes, and otherwise none. Each must be tried by itself, since a dial of the name takes the first that accepts, and so does a node that hangs.
func (c *Client) Resolve(ctx context.Context, addr string) ([]string, error) {
	addrs, err := resolve(ctx, c.network, addr)
	if err != nil {
		return nil, connectionError(addr, err)
	} else if len(addrs) == 1 {
		return nil, nil
	}
	return addrs, nil
}

// resolve comes before the deadline of each dial.
func resolve(ctx context.Context, network Network, addr string) ([]string, error) {
	if resolver, can := network.(Resolver); can {
		return resolver.Resolve(ctx, addr)
	}
	return []string{addr}, nil
}

// Listens reports whether anything accepts connections at an address.
func Listens(ctx context.Context, network Network, addr string) bool {
	addrs, err := resolve(ctx, network, addr)
	if err != nil || addr == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := hosts.DialAny(ctx, addrs, network.Dial)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// connection returns the established connection to an endpoint. Callers share one dial.
func (c *Client) connection(ctx context.Context, to endpoint) (*clientConn, error) {
	for first := true; ; first = false {
		conn, started := c.findOrDial(to)
		if conn == nil {
			return nil, errClientClosed
		}
		if conn.established.Load() {
			return conn, nil
		}
		select {
		case <-conn.dialed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if conn.dialFailure == nil {
			return conn, nil
		}
		// A dial that began before this call says little about the peer as it is now.
		if started || !first || !errors.Is(conn.dialFailure, errDialTimeout) {
			return nil, connectionError(to.addr, conn.dialFailure)
		}
	}
}

// findOrDial returns nil once the client is closed.
func (c *Client) findOrDial(to endpoint) (conn *clientConn, started bool) {
	c.mu.RLock()
	conn = c.conns[to]
	c.mu.RUnlock()
	if conn != nil {
		return conn, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn = c.conns[to]; conn != nil || c.ctx.Err() != nil {
		return conn, false
	}
	conn = newClientConn(to.addr, c.clock, &c.goroutines)
	conn.onNotice, conn.onSilence = c.onNotice, func() { tell(&c.onSilence, to.addr) }
	conn.workers, conn.isPatient, conn.onCrawl = &c.workers, c.isPatient, func() { c.noteCrawl(to.lane) }
	conn.life, conn.abort = context.WithCancelCause(c.ctx)
	c.conns[to] = conn
	via := c.detours[to.addr]
	if to.lane == Probe {
		via = ""
	}
	c.goroutines.Go(func() {
		defer close(conn.dialed)
		if conn.dialFailure = c.dial(conn, via); conn.dialFailure != nil {
			c.forget(to, conn, conn.dialFailure)
			return
		}
		conn.established.Store(true)
		c.goroutines.Go(func() { c.receive(to, conn) }) // on a stack that the handshake has not grown
	})
	return conn, true
}

func (c *Client) receive(to endpoint, conn *clientConn) {
	defer context.AfterFunc(conn.life, func() { _ = conn.close(context.Cause(conn.life)) })()
	cause := conn.receive(conn.handle)
	c.forget(to, conn, cause)
	conn.failCalls(cause)
}

func (c *Client) forget(to endpoint, conn *clientConn, cause error) {
	c.noteFailure(conn, cause)
	conn.abort(cause)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns[to] == conn {
		delete(c.conns, to)
	}
}

// dial settles the version of each of a tunnel's two greetings apart, since its two nodes may run different releases.
func (c *Client) dial(conn *clientConn, via string) error {
	ctx, cancel := context.WithCancelCause(conn.life)
	defer cancel(nil)
	done := func() {}
	defer func() { done() }()
	defer time.AfterFunc(time.Duration(callerTimeout.ping)*watchTick, conn.onSilence).Stop()
	addrs, err := resolve(ctx, c.network, cmp.Or(via, conn.addr))
	if err != nil {
		return err
	}
	timeout := time.AfterFunc(dialTimeout, func() { cancel(errDialTimeout) })
	defer timeout.Stop()
	reassured := func() {
		done()
		conn.reassuredAt.Store(new(time.Now()))
		timeout.Reset(dialTimeout + reassureEvery)
	}
	viaVersion, version := level.Current, level.Current
	for {
		raw, err := c.connect(ctx, addrs)
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
		if done(); c.handshakes != nil && timeout.Stop() { // The turn comes only now, so that dials to a lost zone take none.
			done = c.handshakes.await(ctx)
			timeout.Reset(dialTimeout)
		}
		greeted := &viaVersion
		if via != "" {
			err = c.greetServer(newClientConn(via, c.clock, nil), raw, viaVersion, tunnelTo+conn.addr+" ", reassured)
		}
		if err == nil {
			greeted, err = &version, c.greetServer(conn, raw, version, "", reassured)
		}
		if !stop() {
			return context.Cause(ctx)
		}
		if err == nil {
			return nil
		}
		if _ = raw.Close(); !fallBack(greeted, err) {
			return err
		}
	}
}

// connect returns the outcome of whichever attempt ends first.
func (c *Client) connect(ctx context.Context, addrs []string) (net.Conn, error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	ended := make(chan attempt)
	attempts, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctx.Err() == nil {
		c.goroutines.Go(func() {
			conn, err := hosts.DialAny(attempts, addrs, c.network.Dial)
			select {
			case ended <- attempt{conn, err}:
			case <-attempts.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		})
		select {
		case first := <-ended:
			if first.err == nil || ctx.Err() == nil {
				return first.conn, first.err
			}
		case <-time.After(connectAgain):
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

// connectionError keeps the code of a refusal by a node of this cluster. Any other cause is Unreachable.
func connectionError(addr string, cause error) error {
	if stranger, ok := errors.AsType[foreignPeerError](cause); ok {
		return foreignPeerError{Errorf(stranger.fault.Code, "cannot use %s: %v", addr, cause)}
	}
	if refusal, ok := errors.AsType[*Error](cause); ok {
		return Errorf(refusal.Code, "cannot use %s: %v", addr, cause)
	}
	unreachable := Errorf(Unreachable, "cannot reach %s: %v", addr, cause)
	if errors.Is(cause, syscall.ECONNREFUSED) {
		return noListenerError{unreachable}
	}
	return unreachable
}
