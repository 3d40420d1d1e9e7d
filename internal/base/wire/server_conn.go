package wire

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// serverConn is the answering end of a connection.
type serverConn struct {
	link
	server   *Server
	number   uint64 // It rises in the order in which connections are accepted.
	from     creds.Identity
	name     string // set with from, under the server's mu
	version  level.Level
	build    Build
	zone     ident.Zone // that the caller has named, if any
	isNode   bool       // the caller is a node; set under the server's mu
	client   ident.Client
	enrolled time.Time       // with name
	origin   net.Addr        // of the client, if it may have come through a tunnel
	onward   net.Conn        // if the connection is a tunnel
	ctx      context.Context // leads a handler's context to the connection

	heldByHost *atomic.Int64 // in the server's hostHoldings

	deadline atomic.Int64                  // the clock.Instant until which the calls are wanted
	renewed  atomic.Pointer[chan struct{}] // closed by the next deadline that has not passed; nil unless somebody waits

	// crawledAt is when the client's frames were last behind, and had been for a while.
	crawledAt atomic.Int64
	// These belong to the reading goroutine, and bound the latest run of such frames.
	firstBehind, lastBehind clock.Instant

	// link.mu guards these.
	calls    map[callID]*serverCall
	held     map[MethodID]int64
	waiting  int // of calls
	traffic  Traffic
	notified bool // see takeNotices
}

// serverCall is a call from its header until its reply is queued.
type serverCall struct {
	conn    *serverConn
	id      callID
	service *service
	cost    int64
	stage   callStage // conn.mu guards it
	request incoming
	ctx     context.Context
	cancel  context.CancelCauseFunc
	trace   *calltrace.Trace // nil unless the caller is a named client, which waits for an answer
	// onReader means that the handler is running, and that the connection is not read meanwhile. conn.mu guards it.
	onReader bool
	waited   bool // at the turnstile
}

func newServerConn(s *Server, conn net.Conn) *serverConn {
	c := &serverConn{server: s, calls: make(map[callID]*serverCall), held: make(map[MethodID]int64)}
	c.socket, c.heldByHost = newSocket(conn), s.heldByHost.of(conn.RemoteAddr())
	c.socket.beforeWait, c.socket.reassure = c.sendPosted, c.reassure
	c.tls = tls.Server(c.socket, s.tls)
	c.goroutines, c.workers, c.timeout, c.grid, c.flow = &s.goroutines, &s.workers, serverTimeout, s.clock.Grid(), &s.flow
	c.stamp, c.noteStamp, c.isBehind = s.clock.Now, c.noteFrame, c.hasFallenBehind
	c.ctx = context.WithValue(context.Background(), connKey{}, c)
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

// run is the connection's reading goroutine. Whoever starts it counts it among the goroutines.
func (c *serverConn) run() {
	defer c.goroutines.Done()
	if cause := c.receive(c.handle); cause != nil {
		c.server.drop(c, cause)
	}
}

func (c *serverConn) handle(h header) error {
	switch h.kind {
	case frameRequest, frameAsk:
		return c.handleRequest(h)
	case frameCancel:
		c.mu.Lock()
		defer c.mu.Unlock()
		if call := c.calls[h.call]; call != nil {
			call.giveUp()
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
	}
	if call == nil {
		return c.discardBody(h)
	}
	if call.request, err = c.readBody(h, call.service.borrows); err != nil {
		c.mu.Lock()
		call.end()
		c.mu.Unlock()
		return err
	}
	call.trace.Mark(calltrace.Receive)
	call.waited = c.socket.waited && !call.service.lingers
	if call.service.prompt {
		return call.runPromptly()
	}
	if t := c.socket.turnstile; t != nil {
		t.unstarted.Add(1)
	}
	c.server.workers.start(call) // the workers outlast every connection
	return nil
}

// admit decides on a request before anything is allocated for it. It waits only for the peer to read its replies,
// which depends on no call. It returns neither a call nor a refusal for a request that is to come again.
func (c *serverConn) admit(h header) (*serverCall, *Error) {
	service, refusal := c.server.find(h.method, c.from)
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.awaitRoom(context.Background()) // fails only with its context
	if refusal != nil {
		return nil, refusal
	}
	cost, call := int64(h.announced()+service.callCost()), c.calls[h.call]
	switch limit := requestLimit(c.from.Role); {
	case c.shutOut(service):
		return nil, c.errOldCaller()
	case c.failure != nil:
		return nil, errCallerLeft
	case h.announced() > limit:
		return nil, service.refuse(Invalid, "request: %d bytes is over the limit of %d", h.announced(), limit)
	case call != nil && (call.stage != invited || h.kind != frameRequest || call.service != service || call.cost != cost):
		return nil, service.refuse(Invalid, "request has the number of a running call")
	case call != nil:
		call.stage = running
		call.trace.Mark(calltrace.Memory)
	case h.kind == frameRequest && c.charge(service, cost):
		call = c.open(h.call, service, cost)
	case service.queues && c.waiting < mostWaiting:
		c.open(h.call, service, cost).queue()
		c.enqueue(header{kind: frameWait, call: h.call}, outgoing{})
		c.posted.Store(true)
		return nil, nil
	default:
		return nil, service.busy()
	}
	c.takeNotices(service)
	c.traffic.Calls++
	c.traffic.BytesIn += uint64(h.size())
	return call, nil
}

// open is called with mu held.
func (c *serverConn) open(id callID, service *service, cost int64) *serverCall {
	call := &serverCall{conn: c, id: id, service: service, cost: cost}
	call.ctx, call.cancel = context.WithCancelCause(c.ctx)
	if c.name != "" && !service.lingers {
		call.trace = new(calltrace.Trace)
		call.ctx = call.trace.Begin(call.ctx)
	}
	c.calls[id] = call
	c.startWatch()
	return call
}

func (call *serverCall) client() ident.Client { return call.conn.client }

func (call *serverCall) run() {
	if t := call.conn.socket.turnstile; t != nil {
		t.unstarted.Add(-1)
	}
	call.service.serve(call.ctx, call.conn.from, call.request, call)
}

func (call *serverCall) reply(body outgoing, failure *Error) {
	c, h := call.conn, header{kind: frameReply, call: call.id}
	call.request.loan.repay()
	call.endTrace()
	c.server.bytes.Add(uint64(call.cost) + uint64(body.payloadSize))
	if c.shutOut(call.service) { // the upgrade was finalized while the handler ran
		failure = c.errOldCaller()
	}
	if failure != nil {
		h.kind, body = frameError, encodeError(*failure)
	}
	if call.service.reads && !body.chore {
		c.server.reads.count(c, uint64(body.payloadSize))
	}
	c.mu.Lock()
	call.end()
	c.traffic.BytesOut += uint64(body.payloadSize)
	if call.waited {
		c.enqueue(header{kind: framePong, call: lateCall}, outgoing{})
	}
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

func (call *serverCall) endTrace() {
	if call.trace == nil {
		return
	}
	if account, isSlow := call.trace.End(calltrace.ForNode); isSlow {
		account.Client, account.Request = call.conn.name, calltrace.Request{Method: uint16(call.service.id), Number: uint64(call.id)}
		call.conn.server.slow.Add(account)
	}
	call.service.spent.Add(call.trace)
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
	c := call.conn
	delete(c.calls, call.id)
	if call.stage == waiting {
		c.waiting--
		c.server.waiting.wake()
	} else {
		c.refund(call.service, call.cost)
	}
	call.stage = ended
}

// giveUp ends a call's context, and the call itself if it has no handler to do that. mu is held.
func (call *serverCall) giveUp() {
	call.cancel(errCallerLeft)
	if call.stage != running {
		call.end()
	}
}

func (c *serverConn) cancelCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		call.giveUp()
	}
}
