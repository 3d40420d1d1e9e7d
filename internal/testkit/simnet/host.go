package simnet

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	network   = "simnet"
	firstPort = 30000
	backlog   = 4096
)

// host is one run of a machine's process.
type host struct {
	net     *Net
	machine *machine
}

type address string

func (address) Network() string  { return network }
func (a address) String() string { return string(a) }

func opError(op string, addr address, err error) error {
	return &net.OpError{Op: op, Net: network, Addr: addr, Err: err}
}

func (h *host) crashed() bool { return h.machine.process != h }

func (h *host) freeAddress() address {
	h.net.lastPort++
	return address(fmt.Sprintf("%s:%d", h.machine.name, firstPort+h.net.lastPort))
}

func (h *host) Listen(addr string) (net.Listener, error) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	l := &listener{changed: sync.Cond{L: &h.net.mu}, host: h, addr: address(addr)}
	if strings.HasSuffix(addr, ":0") {
		l.addr = h.freeAddress()
	}
	if h.crashed() {
		return nil, opError("listen", l.addr, syscall.ENETDOWN)
	}
	if old := h.net.listeners[string(l.addr)]; old != nil && !old.closed {
		return nil, opError("listen", l.addr, syscall.EADDRINUSE)
	}
	h.net.listeners[string(l.addr)] = l
	return l, nil
}

// Dial takes one round trip, during which both directions must be open.
func (h *host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n := h.net
	n.mu.Lock()
	defer n.mu.Unlock()
	var answered time.Time
	for {
		target, _, _ := strings.Cut(addr, ":")
		l := n.listeners[addr]
		if l != nil {
			target = l.host.machine.name
		}
		out, back := n.path(h.machine.name, target), n.path(target, h.machine.name)
		var due <-chan time.Time
		switch {
		case ctx.Err() != nil:
			return nil, opError("dial", address(addr), ctx.Err())
		case h.crashed():
			return nil, opError("dial", address(addr), syscall.ENETDOWN)
		case h.machine.paused || !out.open() || !back.open() || out.to.off || out.to.walled && out.to != out.from:
			answered = time.Time{}
		case answered.IsZero():
			answered = time.Now().Add(n.drawDelay(out) + n.drawDelay(back))
			continue
		case !passed(answered):
			due = time.After(time.Until(answered))
		case l == nil || l.closed || len(l.waiting) >= backlog:
			return nil, opError("dial", address(addr), syscall.ECONNREFUSED)
		default:
			near, far := n.newConn(out, h.freeAddress()), n.newConn(back, l.addr)
			near.peer, far.peer, near.dialled = far, near, true
			n.track(near, far)
			h.machine.sent.Dials++
			l.waiting = append(l.waiting, far)
			l.changed.Broadcast()
			return near, nil
		}
		changed := n.changed
		n.mu.Unlock()
		select {
		case <-changed:
		case <-due:
		case <-ctx.Done():
		}
		n.mu.Lock()
	}
}

func (n *Net) track(ends ...*conn) {
	if len(n.conns) >= n.weedAt {
		n.conns = slices.DeleteFunc(n.conns, func(c *conn) bool { return c.closed && c.peer.closed })
		n.weedAt = 2 * len(n.conns)
	}
	n.conns = append(n.conns, ends...)
}

type listener struct {
	host    *host
	addr    address
	waiting []*conn
	closed  bool
	changed sync.Cond
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for !l.closed {
		if len(l.waiting) > 0 && !l.host.machine.paused {
			c := l.waiting[0]
			l.waiting = l.waiting[1:]
			return c, nil
		}
		l.changed.Wait()
	}
	return nil, opError("accept", l.addr, net.ErrClosed)
}

func (l *listener) Close() error {
	n := l.host.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range l.waiting {
		c.shut(io.EOF)
	}
	l.closed, l.waiting = true, nil
	l.changed.Broadcast()
	return nil
}
