// Package wire carries calls between Shoal's processes: framed messages over mutual TLS.
package wire

import (
	"context"
	"net"
	"reflect"
	"runtime"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Network makes connections. Tests put a simulated one in its place.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// Resolver is a Network that has names. Its Dial is given only what Resolve has returned.
type Resolver interface {
	// Resolve returns each address of a HOST:PORT, which are at least one.
	Resolve(ctx context.Context, addr string) ([]string, error)
}

// Lane picks one of the connections to a peer, so that heartbeats and revocations never queue behind file data.
type Lane uint8

const (
	// Control carries small messages.
	Control Lane = iota
	// Bulk carries file data.
	Bulk
	// Background carries data between nodes that no write or small read should queue behind.
	Background
	// Probe carries the messages that test a way, so that no other waits behind one that is lost.
	Probe
	// Saving carries the writes that a mount has answered already, so that they wait behind no other and no read.
	Saving
	// Wide is the first of WideLanes, over which large writes and their copies are spread.
	Wide
	// Stream is the first of StreamLanes, over which long reads are spread. No write's answer then waits behind them.
	Stream = Wide + WideLanes
)

// WideLanes is how many connections it takes to fill a fast link.
const WideLanes = 4

// StreamLanes carry about 1 GB/s each, so with Bulk they fill a link of 50 Gbit/s.
const StreamLanes = 7

// BackgroundRate is how many bytes a second a node spends on moving data that nobody waits for. It follows the
// processors, since a machine's network usually does.
func BackgroundRate() int { return runtime.GOMAXPROCS(0) * (4 << 20) }

// MethodID is a method's number on the wire. Each package has a range: route 100, fsop 200, lease 300, cache 400,
// journal 500, shard 600, node 700.
type MethodID uint16

// Method is one kind of call. Beside its message, a request or reply may carry a payload of raw bytes.
// A caller may reuse its payload once the call has returned, unless its Client has a Self, with which it shares the
// bytes. Nobody changes any other payload after it has been sent or received.
type Method[Req, Resp any] struct {
	ID   MethodID
	Name string
	Lane Lane
	Role creds.Role // the least role that may call
	// Confined must be stated for a Role below Admin.
	Confined Confinement
	// Borrows means that the handler neither keeps the request's payload nor replies with it, so its buffer is reused.
	Borrows bool
	// Lingers means that the call waits for news. Silence is then no reason to ping the peer, so it costs nothing
	// meanwhile, and only its own deadline or another call shows that the connection is dead.
	Lingers bool
	// Inline means that the handler is brief and seldom waits, and calls its context's Done or WillWait before any wait.
	// Until then it runs on the goroutine that read the request, and the connection's other calls wait for it.
	Inline bool
	// Queues means that a request which the server has no room for waits its turn, in place of being answered with Busy.
	Queues bool
	// Reads means that the reply's payload is bytes of files, which count in the server's ReadTraffic.
	Reads bool
	// Echoes means that the call only tests the way to the node, so even a worker of an outdated release is answered.
	Echoes bool
}

// message is what msgp generates for the pointer to each message type.
type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Handler answers one call. ctx ends when the caller gives up, its connection is lost, or the handler returns.
// The reply's payload is the concatenation of the returned parts.
type Handler[Req, Resp any] func(ctx context.Context, from creds.Identity, req *Req, payload []byte) (*Resp, [][]byte, error)

// In returns the method as it is called in another lane.
func (m Method[Req, Resp]) In(lane Lane) Method[Req, Resp] {
	m.Lane = lane
	return m
}

// Call runs the method once on the node at addr. It never resends. The error is an *Error or the cause of ctx's end.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, addr string, req *Req, payload ...[]byte) (*Resp, []byte, error) {
	return m.CallInto(ctx, c, addr, req, nil, payload...)
}

// CallInto is Call, but puts the reply's payload at the start of into if it fits there, which saves allocating it.
// Nothing touches into once CallInto has returned.
func (m Method[Req, Resp]) CallInto(ctx context.Context, c *Client, addr string, req *Req, into []byte, payload ...[]byte) (*Resp, []byte, error) {
	resp, reply, err := m.call(ctx, c, addr, req, payload, into, false)
	return resp, reply.payload, err
}

// Borrow is Call, but if lent is not nil, the reply's payload is in a pooled buffer, which lent is set to.
func (m Method[Req, Resp]) Borrow(ctx context.Context, c *Client, addr string, req *Req, lent *Lent) (*Resp, []byte, error) {
	resp, reply, err := m.call(ctx, c, addr, req, nil, nil, lent != nil)
	if lent != nil {
		lent.loan = reply.loan
	}
	return resp, reply.payload, err
}

func (m Method[Req, Resp]) call(ctx context.Context, c *Client, addr string, req *Req, payload [][]byte, into []byte, borrows bool) (*Resp, incoming, error) {
	request, err := m.encodeRequest(c, req, payload)
	if err != nil {
		return nil, incoming{}, err
	}
	reply, err := c.call(ctx, endpoint{addr, m.Lane}, callKind{id: m.ID, lingers: m.Lingers, queues: m.Queues, borrows: borrows}, request, into)
	resp, err := m.decodeReply(addr, reply, err)
	if err != nil {
		return nil, incoming{}, err
	}
	return resp, reply, nil
}

func (m Method[Req, Resp]) encodeRequest(c *Client, req *Req, payload [][]byte) (outgoing, error) {
	request, err := encode(asMessage(req), payload, requestLimit(c.identity.Role))
	if err != nil {
		return request, Errorf(Invalid, "%s request: %v", m.Name, err)
	}
	return request, nil
}

func (m Method[Req, Resp]) decodeReply(addr string, reply incoming, failure error) (*Resp, error) {
	if failure != nil {
		return nil, failure
	}
	resp := new(Resp)
	if err := reply.decode(asMessage(resp)); err != nil {
		return nil, Errorf(Invalid, "%s reply from %s: %v", m.Name, addr, err)
	}
	return resp, nil
}

// Handle has s answer the method with handler. Call it before s serves.
func (m Method[Req, Resp]) Handle(s *Server, handler Handler[Req, Resp]) {
	m.register(s, func(ctx context.Context, from creds.Identity, req *Req, payload []byte, a answering) {
		resp, parts, err := handler(ctx, from, req, payload)
		a.finish(asMessage(resp), parts, err)
	})
}

// HandleLater is Handle for a handler that may return before it has the answer. It must see to it that answer is called
// once, from any goroutine, and ctx lasts until then. answer never waits for the peer.
func (m Method[Req, Resp]) HandleLater(s *Server, handler func(ctx context.Context, from creds.Identity, req *Req, payload []byte, answer func(*Resp, error))) {
	m.register(s, func(ctx context.Context, from creds.Identity, req *Req, payload []byte, a answering) {
		handler(ctx, from, req, payload, func(resp *Resp, err error) { a.finish(asMessage(resp), nil, err) })
	})
}

// HandleLaterWithPayload is HandleLater for an answer with a payload, as a Handler returns it.
func (m Method[Req, Resp]) HandleLaterWithPayload(s *Server, handler func(ctx context.Context, from creds.Identity, req *Req, payload []byte, answer func(*Resp, [][]byte, error))) {
	m.register(s, func(ctx context.Context, from creds.Identity, req *Req, payload []byte, a answering) {
		handler(ctx, from, req, payload, func(resp *Resp, parts [][]byte, err error) { a.finish(asMessage(resp), parts, err) })
	})
}

func (m Method[Req, Resp]) register(s *Server, handler func(context.Context, creds.Identity, *Req, []byte, answering)) {
	var checkIDs check[ident.Client]
	if m.Role < creds.Admin {
		checkIDs = checkOfIDs(reflect.TypeFor[Req]())
	}
	confine := s.confiner(m.Name, m.Confined, reflect.TypeFor[Req]())
	s.register(&service{id: m.ID, name: m.Name, lane: m.Lane, role: m.Role, confined: m.Confined, borrows: m.Borrows, lingers: m.Lingers, prompt: m.Inline, queues: m.Queues, reads: m.Reads, echoes: m.Echoes,
		request: reflect.TypeFor[Req](), widest: widestElement(reflect.TypeFor[Req](), map[reflect.Type]bool{}),
		run: func(ctx context.Context, from creds.Identity, request incoming, a answering) {
			req := new(Req)
			if err := request.decodeSurveyed(asMessage(req)); err != nil {
				a.finish(nil, nil, Errorf(Invalid, "%s request: %v", m.Name, err))
				return
			}
			if checkIDs != nil && from.Role != creds.Node && checkIDs(reflect.ValueOf(req).Elem(), a.to.client()) != nil {
				a.finish(nil, nil, Errorf(Denied, "%s request: %v", m.Name, errNamesOther))
				return
			}
			if confine != nil && from.Project != 0 {
				if err := confine(ctx, from.Project, reflect.ValueOf(req).Elem()); err != nil {
					a.finish(nil, nil, err)
					return
				}
			}
			if s.isWitnessed(m.Role, from.Role) {
				s.witness.Commanded(PeerOf(ctx), m.Name, req)
			}
			handler(ctx, from, req, request.payload, a)
		}})
}

// asMessage takes nil for the zero message.
func asMessage[T any](value *T) message {
	if value == nil {
		value = new(T)
	}
	return any(value).(message)
}
