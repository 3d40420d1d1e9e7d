package wire

import (
	"context"
	"time"
)

// Post is for a caller that may exit next. It returns once the kernel has the request, and wants no reply. It sends nothing
// unless a connection is open, and gives up on a full socket after patience.
func (m Method[Req, Resp]) Post(c *Client, addr string, req *Req, patience time.Duration) {
	c.mu.RLock()
	conn := c.conns[endpoint{addr, m.Lane}]
	c.mu.RUnlock()
	if conn == nil || !conn.established.Load() {
		return
	}
	if request, err := m.encodeRequest(c, req, nil); err == nil {
		conn.post(m.ID, request, patience)
	}
}

func (c *clientConn) post(method MethodID, request outgoing, patience time.Duration) {
	c.mu.Lock()
	if c.failure != nil {
		c.mu.Unlock()
		return
	}
	call := &clientCall{then: func(outcome) {}, deadline: time.Now().Add(patience)}
	if end := c.sendAndUnlock(header{kind: frameRequest, method: method, call: c.open(call)}, request); c.flushedBytes.Load() < end {
		ctx, cancel := context.WithDeadline(context.Background(), call.deadline)
		defer cancel()
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.awaitWriter(ctx, func() bool { return c.failure != nil || c.flushedBytes.Load() >= end })
	}
}
