package tether

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"time"
)

// Ports come from below the range that Linux deals to outgoing connections, so that a killed process is likely to get
// its port back.
const (
	firstPort = 10000
	lastPort  = 32767
	portTries = 100
)

// Listen listens on loopback: on the port of the last run if that is free, and otherwise on any.
func (t *Tether) Listen(random *rand.Rand) (net.Listener, error) {
	port := t.shared.port.Load()
	for range portTries {
		if port != 0 {
			inner, err := net.Listen("tcp", loopback(port))
			if err == nil {
				t.shared.port.Store(port)
				return listener{inner, t}, nil
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				return nil, err
			}
		}
		port = firstPort + random.Uint32N(lastPort-firstPort+1)
	}
	return nil, fmt.Errorf("found no free port from %d to %d", firstPort, lastPort)
}

type listener struct {
	net.Listener
	tether *Tether
}

// Accept goes on during a cut, as the kernel's handshakes do. Nothing crosses the connections.
func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err == nil {
		inner, err = l.tether.shape(inner, l.tether.shared.link.delayFrom(inner.RemoteAddr()))
	}
	if err != nil {
		return nil, err
	}
	return newConn(inner, l.tether), nil
}

// Dial makes a TCP connection from the link's zone, with no limit on its speed.
func (l Link) Dial(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if l.Within != l.Between {
		dialer.LocalAddr = &net.TCPAddr{IP: l.source()}
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

// Dial makes a TCP connection, once there is no cut.
func (t *Tether) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if t.Cut() {
		select {
		case <-t.whenHealed():
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	inner, err := t.shared.link.Dial(ctx, addr)
	if err == nil && t.shared.office.Inside {
		inner, err = t.leaveOffice(ctx, inner, addr)
	} else if err == nil {
		inner, err = t.shape(inner, 0) // the other end adds the delay
	}
	if err != nil {
		return nil, err
	}
	return newConn(inner, t), nil
}

// whenHealed returns a channel that is closed once there is no cut. One goroutine watches for all waiters.
func (t *Tether) whenHealed() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.healed == nil {
		t.healed = make(chan struct{})
		go func() {
			for t.Cut() {
				time.Sleep(5 * time.Millisecond)
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			close(t.healed)
			t.healed = nil
		}()
	}
	return t.healed
}
