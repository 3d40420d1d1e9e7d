package wire

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/shoal-fs/shoal/internal/creds"
)

// serverConn is the answering end of a connection.
type serverConn struct {
	link
	server *Server
	from   creds.Identity
	name   string // set with from, under the server's mu

	// link.mu guards these.
	calls   map[callID]*serverCall
	held    map[MethodID]int64
	traffic Traffic
}

// serverCall is a call from its header until its reply is queued.
type serverCall struct {
	conn    *serverConn
	id      callID
	service *service
	cost    int64
	request incoming
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// onReader means that the handler is running, and that the connection is not read meanwhile. conn.mu guards it.
	onReader bool
}

func newServerConn(s *Server, conn net.Conn) *serverConn {
	c := &serverConn{server: s, calls: make(map[callID]*serverCall), held: make(map[MethodID]int64)}
	c.socket = newSocket(conn)
	c.socket.beforeWait = c.sendPosted
	c.tls = tls.Server(c.socket, s.tls)
	c.goroutines, c.patience = &s.goroutines, serverPatience
	c.expectsReply = func() bool {
		for _, call := range c.calls {
			if !call.service.lingers {
				return true
			}
		}
		return false
	}
	return c
}

// startReading gives the connection its reading goroutine.
func (c *serverConn) startReading() {
	c.goroutines.Go(func() {
		if cause := c.receive(c.handle); cause != nil {
			c.server.drop(c, cause)
		}
	})
}

func (c *serverConn) handle(h header) error {
	switch h.kind {
	case frameRequest:
		return c.handleRequest(h)
	case frameCancel:
		c.mu.Lock()
		call := c.calls[h.call]
		c.mu.Unlock()
		if call != nil {
			call.cancel(errCallerLeft)
		}
		return nil
	default:
		return protocolError("a client sent a frame of kind %d", h.kind)
	}
}

func (c *serverConn) handleRequest(h header) (err error) {
	call, refusal := c.admit(h)
	if refusal != nil {
		c.send(header{kind: frameError, call: h.call}, encodeError(*refusal))
		return c.discardBody(h)
	}
	if call.request, err = c.readBody(h, call.service.borrows); err != nil {
		c.mu.Lock()
		call.end()
		c.mu.Unlock()
		return err
	}
	if call.service.prompt {
		return call.runPromptly()
	}
	c.server.workers.start(call) // the workers outlast every connection
	return nil
}

// admit decides on a request before anything is allocated for it. It waits only for the peer to read its replies,
// which depends on no call.
func (c *serverConn) admit(h header) (*serverCall, *Error) {
	service, refusal := c.server.find(h.method, c.from)
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.awaitRoom(context.Background()) // fails only with its context
	cost := int64(h.size() + callCost)
	switch limit := requestLimit(c.from.Role); {
	case refusal != nil:
		return nil, refusal
	case c.failure != nil:
		return nil, errCallerLeft
	case h.size() > limit:
		return nil, service.refuse(Invalid, "request: %d bytes is over the limit of %d", h.size(), limit)
	case c.calls[h.call] != nil:
		return nil, service.refuse(Invalid, "request has the number of a running call")
	case !c.charge(service, cost):
		return nil, service.busy()
	}
	call := &serverCall{conn: c, id: h.call, service: service, cost: cost}
	call.ctx, call.cancel = context.WithCancelCause(context.Background())
	c.calls[call.id] = call
	c.traffic.Calls++
	c.traffic.BytesIn += uint64(h.size())
	c.startWatch()
	return call, nil
}

func (call *serverCall) run() { call.service.serve(call.ctx, call.conn.from, call.request, call) }

func (call *serverCall) reply(body outgoing, failure *Error) {
	c, h := call.conn, header{kind: frameReply, call: call.id}
	call.request.loan.repay()
	if failure != nil {
		h.kind, body = frameError, encodeError(*failure)
	}
	c.mu.Lock()
	call.end()
	c.traffic.BytesOut += uint64(body.payloadSize)
	switch {
	case call.onReader:
		c.postAndUnlock(h, body)
	case call.service.prompt:
		c.sendNowAndUnlock(h, body)
	default:
		c.sendAndUnlock(h, body)
	}
	call.cancel(errCallerLeft)
}

// afford charges for a request that will take more memory, once decoded, than callCost covers.
func (call *serverCall) afford(weight int64) *Error {
	c := call.conn
	if weight <= callCost/2 {
		return nil
	}
	if limit := budgets[classOf(c.from.Role)].connection; call.cost+weight > limit {
		return call.service.refuse(Invalid, "request: it may take %d bytes once decoded, over the limit of %d", weight, limit)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.charge(call.service, weight) {
		return call.service.busy()
	}
	call.cost += weight
	return nil
}

// end is called with mu held.
func (call *serverCall) end() {
	delete(call.conn.calls, call.id)
	call.conn.refund(call.service, call.cost)
}

func (c *serverConn) cancelCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		call.cancel(errCallerLeft)
	}
}
