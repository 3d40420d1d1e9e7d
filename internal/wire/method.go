// Package wire carries calls between Shoal's processes: framed messages over mutual TLS.
package wire

import (
	"context"
	"net"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/creds"
)

// Network makes connections. Tests put a simulated one in its place.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Lane picks one of the connections to a peer, so that heartbeats and revocations never queue behind file data.
type Lane uint8

const (
	// Control carries small messages.
	Control Lane = iota
	// Bulk carries file data.
	Bulk
)

// MethodID is a method's number on the wire. Each package has a range: route 100, fsop 200, lease 300, cache 400,
// journal 500, shard 600, node 700.
type MethodID uint16

// Method is one kind of call. Beside its message, a request or reply may carry a payload of raw bytes.
// Nobody changes a payload after it has been sent or received: a call within one process shares the bytes.
type Method[Req, Resp any] struct {
	ID   MethodID
	Name string
	Lane Lane
	Role creds.Role // the least role that may call
}

// message is what msgp generates for the pointer to each message type.
type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Handler answers one call, on a goroutine of its own. ctx ends when the caller gives up or its connection is lost.
// The reply's payload is the concatenation of the returned parts.
type Handler[Req, Resp any] func(ctx context.Context, from creds.Identity, req *Req, payload []byte) (*Resp, [][]byte, error)

// Call runs the method once on the node at addr. It never resends. The error is an *Error or the cause of ctx's end.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, addr string, req *Req, payload ...[]byte) (*Resp, []byte, error) {
	panic("unwritten")
}

// Handle has s answer the method with handler. Call it before s serves.
func (m Method[Req, Resp]) Handle(s *Server, handler Handler[Req, Resp]) {
	panic("unwritten")
}

// Client keeps connections to any number of nodes.
type Client struct{}

// Server answers calls.
type Server struct{}
