package wire

import (
	"context"
	"time"
)

var errOverdue = Errorf(Unreachable, "no reply in the time allowed")

// Start is Call for a caller that does not wait. It calls done once, never on the caller's goroutine, and usually on
// the one that reads the connection: done must not block. The timeout may be overrun by half a second. Nobody may
// change the payload afterwards, and the reply's is dropped.
func (m Method[Req, Resp]) Start(c *Client, addr string, req *Req, timeout time.Duration, done func(*Resp, error), payload ...[]byte) {
	request, err := m.encodeRequest(c, req, payload)
	if err != nil {
		go done(nil, err)
		return
	}
	c.start(endpoint{addr, m.Lane}, m.ID, request, time.Now().Add(timeout), func(o outcome) { done(m.decodeReply(addr, o.reply, o.err)) })
}

// start takes a goroutine only if the request cannot be queued at once.
func (c *Client) start(to endpoint, method MethodID, request outgoing, deadline time.Time, done func(outcome)) {
	c.mu.RLock()
	conn := c.conns[to]
	c.mu.RUnlock()
	if conn != nil && conn.established.Load() && conn.tryStart(method, request, &clientCall{then: done, deadline: deadline}) {
		return
	}
	go func() {
		ctx, cancel := context.WithDeadlineCause(context.Background(), deadline, errOverdue)
		defer cancel()
		reply, err := c.call(ctx, to, callKind{id: method}, request, nil)
		done(outcome{reply, err})
	}()
}

func (c *clientConn) tryStart(method MethodID, request outgoing, call *clientCall) bool {
	c.mu.Lock()
	if c.failure != nil || c.backlogged() {
		c.mu.Unlock()
		return false
	}
	c.sendNowAndUnlock(header{kind: frameRequest, method: method, call: c.open(call)}, request)
	return true
}

// endOverdue gives up on the started calls that have passed their deadlines.
func (c *clientConn) endOverdue() {
	var overdue []callID
	now := time.Now()
	c.mu.Lock()
	for id, call := range c.calls {
		if call.then != nil && now.After(call.deadline) {
			overdue = append(overdue, id)
		}
	}
	c.mu.Unlock()
	for _, id := range overdue {
		if call := c.abandon(id); call != nil {
			call.end(outcome{err: errOverdue})
		}
	}
}
