package wire

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// spareCallsLimit bounds the finished calls that a connection keeps for reuse.
const spareCallsLimit = 32

// clientConn is the calling end of a connection.
type clientConn struct {
	link
	addr     string
	server   creds.Identity // once shown; guarded by Client.mu until the greeting is over
	version  level.Level    // zero until the server has greeted; guarded by Client.mu
	clock    clock.Clock
	onNotice func(message []byte) // may be nil
	// offset is the server's clock, less the slowest of this one, when it was last heard.
	offset atomic.Int64

	life  context.Context // ends the dial, or the connection
	abort context.CancelCauseFunc

	dialed      chan struct{} // closed once the link is established or dialFailure is set
	dialFailure error
	established atomic.Bool
	lateAt      atomic.Int64              // the clock.Instant at which the server last said that a call had waited its turn
	reassuredAt atomic.Pointer[time.Time] // when the server last said that the handshake or a call waits its turn

	// These are the kernel's counts of packets at the last call of Retransmissions.
	packetsSent, packetsResent atomic.Uint32

	// link.mu guards these.
	lastCall callID
	calls    map[callID]*clientCall
	spare    []*clientCall
	waiting  int // of calls
}

// callKind is what a connection needs to know of a Method.
type callKind struct {
	id              MethodID
	lingers, queues bool
	borrows         bool            // as in Borrow
	answered        <-chan struct{} // as in CallUnless, or nil
	placed          func()          // likewise
}

// clientCall is a call that awaits its reply. Whoever removes it from clientConn.calls decides how it ends.
type clientCall struct {
	into    []byte // filled only under link.mu, while the call is in clientConn.calls
	done    chan outcome
	lingers bool
	borrows bool
	// A call that may be queued keeps its message until it is invited.
	message []byte
	invited chan struct{}
	waiting bool
	// A call that nobody waits for has these in place of done.
	then     func(outcome)
	deadline time.Time
}

func (call *clientCall) end(o outcome) {
	if call.then != nil {
		call.then(o)
	} else {
		call.done <- o
	}
}

type outcome struct {
	reply incoming
	err   error
}

func newClientConn(addr string, clock clock.Clock, goroutines *sync.WaitGroup) *clientConn {
	c := &clientConn{addr: addr, clock: clock, dialed: make(chan struct{}), calls: make(map[callID]*clientCall)}
	c.goroutines, c.timeout, c.onTick = goroutines, callerTimeout, c.endOverdue
	c.grid = clock.Grid()
	c.stamp, c.noteStamp, c.onReassurance, c.onLateCall = c.deadline, c.noteReading, c.noteReassurance, c.noteLateCall
	c.expectsReply = func() bool {
		for _, call := range c.calls {
			if !call.lingers {
				return true
			}
		}
		return false
	}
	return c
}

func (c *clientConn) call(ctx context.Context, method callKind, request outgoing, into []byte) (incoming, error) {
	c.mu.Lock()
	err := c.awaitRoom(ctx)
	if err == nil && errors.Is(c.failure, errIdle) {
		err = errIdle
	} else if err == nil && c.failure != nil {
		err = connectionError(c.addr, c.failure)
	}
	if err != nil {
		c.mu.Unlock()
		return incoming{}, unsentError{err}
	}
	call := c.spareCall()
	call.into, call.lingers, call.borrows = into, method.lingers, method.borrows
	h := header{kind: frameRequest, method: method.id, call: c.open(call)}
	if method.queues {
		call.message = append(call.message[:0], request.message.bytes...)
	}
	if method.placed != nil { // No other call can be queued until mu is released.
		method.placed()
	}
	var end int64
	if method.queues && c.waiting > 0 && request.payloadSize > largestUnasked {
		ask := h
		ask.kind, ask.messageSize, ask.payloadSize = frameAsk, uint32(len(call.message)), uint32(request.payloadSize)
		c.sendAndUnlock(ask, outgoing{})
	} else {
		end = c.sendAndUnlock(h, request)
	}
	defer func() { c.reclaim(h.call, end) }()
	defer calltrace.From(ctx).MarkReply(calltrace.Request{Addr: c.addr, Method: uint16(method.id), Number: uint64(h.call)})

	for {
		select {
		case result := <-call.done:
			c.recycle(call)
			return result.reply, result.err
		case <-call.invited:
			request.message = newBuffer(len(call.message))
			copy(request.message.bytes, call.message)
			c.mu.Lock()
			end = max(end, c.sendAndUnlock(h, request))
		case <-method.answered:
			c.forget(h.call, call)
			return incoming{}, ErrForestalled
		case <-ctx.Done():
			c.abandon(h.call)
			return incoming{}, context.Cause(ctx)
		}
	}
}

// spareCall is called with mu held.
func (c *clientConn) spareCall() (call *clientCall) {
	if last := len(c.spare) - 1; last >= 0 {
		call, c.spare = c.spare[last], c.spare[:last]
		return call
	}
	return &clientCall{done: make(chan outcome, 1), invited: make(chan struct{}, 1)}
}

// open is called with mu held.
func (c *clientConn) open(call *clientCall) callID {
	c.lastCall++
	c.calls[c.lastCall] = call
	c.startWatch()
	return c.lastCall
}

func (c *clientConn) recycle(call *clientCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setWaiting(call, false)
	if call.into = nil; len(c.spare) < spareCallsLimit && len(call.invited) == 0 {
		c.spare = append(c.spare, call)
	}
}

// abandon returns the call, unless it has ended.
func (c *clientConn) abandon(id callID) *clientCall {
	c.mu.Lock()
	call := c.calls[id]
	if call == nil {
		c.mu.Unlock()
		return nil
	}
	delete(c.calls, id)
	c.setWaiting(call, false)
	c.gaveUp = true
	c.startWatch()
	c.sendAndUnlock(header{kind: frameCancel, call: id}, outgoing{})
	return call
}

// answered removes a call whose reply has been read. It returns nil if the caller has given up.
func (c *clientConn) answered(id callID) *clientCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.calls[id]
	delete(c.calls, id)
	c.gaveUp = false
	return call
}

func (c *clientConn) handle(h header) error {
	if h.kind == frameWait || h.kind == frameInvite {
		c.handleCredit(h)
		return nil
	}
	if h.kind == frameNotice {
		return c.handleNotice(h)
	}
	if h.kind != frameReply && h.kind != frameError {
		return protocolError("a server sent a frame of kind %d", h.kind)
	}
	c.mu.Lock()
	call := c.calls[h.call]
	c.gaveUp = false
	borrows := call != nil && call.borrows // A call that is forestalled meanwhile is used again.
	c.mu.Unlock()
	if call == nil {
		return c.discardBody(h)
	}
	reply, err := c.readReply(h, call, borrows)
	switch {
	case err != nil, c.answered(h.call) == nil:
	case h.kind == frameError:
		call.end(outcome{err: reply.decodeError()})
	default:
		call.end(outcome{reply: reply})
	}
	return err
}

func (c *clientConn) readReply(h header, call *clientCall, borrows bool) (reply incoming, err error) {
	if h.payloadSize == 0 || int(h.payloadSize) > len(call.into) {
		return c.readBody(h, borrows)
	}
	reply.payload = call.into[:h.payloadSize]
	if reply.message, err = c.readMessage(h); err != nil {
		return reply, err
	}
	// A read from the socket cannot be called off, so it must not target a buffer that the caller may take back.
	return reply, c.readPieces(len(reply.payload), func(offset int, piece []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.calls[h.call] == call {
			copy(reply.payload[offset:], piece)
		}
	})
}

func (c *clientConn) failCalls(cause error) {
	c.mu.Lock()
	calls := c.calls
	c.calls = nil
	c.mu.Unlock()
	for _, call := range calls {
		call.end(outcome{err: connectionError(c.addr, cause)})
	}
}
