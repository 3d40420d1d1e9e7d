package wire

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A request of a method that Queues is not refused when it is over budget. The server drops its body, keeps its place,
// and invites it once its cost has been set aside. While some call waits, the connection's further large requests ask
// for a place before they send anything. So a body is sent twice at most, however long it waits.
const (
	// mostWaiting bounds the places of one connection.
	mostWaiting = 1024
	// largestUnasked is the payload that costs less to send in vain than to ask about.
	largestUnasked = 16 << 10
)

// callStage is how far a serverCall has come.
type callStage uint8

const (
	running callStage = iota
	waiting           // for the budget, and not charged
	invited           // charged, and its body is on its way
	ended
)

// waitingCalls is a server's queue, in order of arrival. It has a goroutine while it is not empty.
type waitingCalls struct {
	serving atomic.Bool // set under mu
	freed   chan struct{}

	mu      sync.Mutex
	arrived []*serverCall
}

// wake is called whenever a call may have got room, or left.
func (q *waitingCalls) wake() {
	if q.serving.Load() {
		select {
		case q.freed <- struct{}{}:
		default:
		}
	}
}

// queue gives a call a place. conn.mu is held.
func (call *serverCall) queue() {
	s, q := call.conn.server, &call.conn.server.waiting
	call.stage = waiting
	call.conn.waiting++
	q.mu.Lock()
	defer q.mu.Unlock()
	q.arrived = append(q.arrived, call)
	if !q.serving.Swap(true) {
		s.goroutines.Go(q.serve)
	}
	q.wake()
}

func (q *waitingCalls) serve() {
	var calls []*serverCall
	for {
		q.mu.Lock()
		calls, q.arrived = append(calls, q.arrived...), nil
		q.serving.Store(len(calls) > 0)
		q.mu.Unlock()
		if len(calls) == 0 {
			return
		}
		if calls = slices.DeleteFunc(calls, (*serverCall).invite); len(calls) > 0 {
			<-q.freed
		}
	}
}

// invite reports whether the call has stopped waiting.
func (call *serverCall) invite() bool {
	c := call.conn
	c.mu.Lock()
	if call.stage != waiting || !c.charge(call.service, call.cost) {
		defer c.mu.Unlock()
		return call.stage != waiting
	}
	call.stage = invited
	c.waiting--
	c.sendNowAndUnlock(header{kind: frameInvite, call: call.id}, outgoing{})
	return true
}

// handleCredit passes on a server's word about a call that has been held back.
func (c *clientConn) handleCredit(h header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.calls[h.call]; call != nil && call.invited != nil {
		c.setWaiting(call, h.kind == frameWait)
		if h.kind == frameInvite && len(call.invited) == 0 {
			call.invited <- struct{}{}
		}
	}
}

// setWaiting is called with mu held.
func (c *clientConn) setWaiting(call *clientCall, waiting bool) {
	if waiting && !call.waiting {
		c.waiting++
	} else if !waiting && call.waiting {
		c.waiting--
	}
	call.waiting = waiting
}
