package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/hosts"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A client that cannot reach a node may go through another. It greets that one with tunnelTo and the address before its
// token. After the reply both leave TLS, and the node copies bytes, so the client's next handshake is with the far end.
// Credentials, ids and deadlines are then as on any connection.
const tunnelTo = ">"

var errRerouted = Errorf(Unreachable, "the client now takes another way")

// AllowTunnels lets clients go through this server to the addresses for which isNode is true. Call it before Serve.
func (s *Server) AllowTunnels(network Network, isNode func(addr string) bool) {
	s.tunnels, s.isNode = network, isNode
}

// introductionLasts outlasts the handshake that follows an introduction.
const introductionLasts = time.Minute

// An Introducer has the node at addr call Expect.
type Introducer func(ctx context.Context, addr string, client ident.Client, from string) error

// IntroduceBy has each client introduced to the far end of its tunnel. Call it before Serve.
func (s *Server) IntroduceBy(introduce Introducer) { s.introduce = introduce }

// Expect gives the address of a client whose next connections come through another node.
func (s *Server) Expect(client ident.Client, from string) {
	told := new(origin(from))
	s.origins.Store(client, told)
	time.AfterFunc(introductionLasts, func() { s.origins.CompareAndDelete(client, told) })
}

// origin is a client's address as another node has seen it.
type origin string

func (*origin) Network() string  { return "tunnel" }
func (o *origin) String() string { return string(*o) }

// dialOnward connects c to the far end of its tunnel.
func (s *Server) dialOnward(c *serverConn, addr string) *Error {
	if s.tunnels == nil || !s.isNode(addr) {
		return Errorf(Unreachable, "it knows of no node at %s", printable(addr))
	}
	addrs, err := resolve(context.Background(), s.tunnels, addr)
	if err != nil {
		return Errorf(Unreachable, "it cannot reach %s either: %v", addr, err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	if s.introduce != nil {
		if err := s.introduce(ctx, addr, c.client, c.socket.RemoteAddr().String()); err != nil {
			return Errorf(Unreachable, "it cannot reach %s either: %v", addr, err)
		}
	}
	onward, err := hosts.DialAny(ctx, addrs, s.tunnels.Dial)
	if err != nil {
		return Errorf(Unreachable, "it cannot reach %s either: %v", addr, err)
	}
	c.onward = onward
	return nil
}

// carry copies both ways until either end closes.
func (s *Server) carry(c *serverConn) {
	for _, ends := range [][2]net.Conn{{c.onward, c.socket.Conn}, {c.socket.Conn, c.onward}} {
		s.goroutines.Go(func() {
			_, err := io.Copy(ends[0], ends[1])
			s.drop(c, c.close(errors.Join(err, io.EOF)))
		})
	}
}

// SetDetour has the connections to addr go through the node at via, or straight there if that is empty. Those that
// go another way are closed. The Probe lane always goes straight.
func (c *Client) SetDetour(addr, via string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.detours[addr] == via {
		return
	}
	if c.detours[addr] = via; via == "" {
		delete(c.detours, addr)
	}
	for to, conn := range c.conns {
		if to.addr == addr && to.lane != Probe {
			conn.abort(errRerouted)
		}
	}
}

// Disconnect closes one connection, if there is one.
func (c *Client) Disconnect(addr string, lane Lane) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if conn := c.conns[endpoint{addr, lane}]; conn != nil {
		conn.abort(errRerouted)
	}
}

// OnFailure has failed told of each connection that cannot be made, or that breaks. It must not block.
func (c *Client) OnFailure(failed func(addr string)) { c.onFailure.Store(&failed) }

// OnSilence is the same, but silent is also told once a dial or a call has had no sign of life for a second.
func (c *Client) OnSilence(silent func(addr string)) { c.onSilence.Store(&silent) }

// OnHangUp has hungUp told of each established connection that ends, unless this side has closed it. It must not block.
func (c *Client) OnHangUp(hungUp func(addr string)) { c.onHangUp.Store(&hungUp) }

func (c *Client) noteFailure(conn *clientConn, cause error) {
	if conn.life.Err() == nil && conn.established.Load() {
		tell(&c.onHangUp, conn.addr)
	}
	if conn.life.Err() == nil && !errors.Is(cause, io.EOF) {
		tell(&c.onFailure, conn.addr)
		tell(&c.onSilence, conn.addr)
	}
}

func tell(listener *atomic.Pointer[func(addr string)], addr string) {
	if listen := listener.Load(); listen != nil {
		(*listen)(addr)
	}
}
