package wire

import (
	"context"
	"errors"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A notice is a message that a server sends a client unasked. It travels on the client's Control connection, and may be lost.

// ErrForestalled ends a call whose caller has learned the answer in another way.
var ErrForestalled = errors.New("the call was answered by a notice")

// Notices gathers notices, so that all those for one client share a write.
type Notices struct {
	server *Server
	posted []*serverConn
}

// Notices returns an empty batch, whose Send must follow.
func (s *Server) Notices() *Notices { return &Notices{server: s} }

// Add queues a notice, if the client is connected and keeps up.
func (n *Notices) Add(to ident.Client, notice msgp.Marshaler) {
	found, _ := n.server.notified.Load(to)
	c, connected := found.(*serverConn)
	if !connected {
		return
	}
	body := outgoing{message: newBuffer(0)}
	body.message.bytes, _ = notice.MarshalMsg(body.message.bytes) // appending plain fields cannot fail
	c.mu.Lock()
	if c.backlogged() {
		c.mu.Unlock()
		return
	}
	c.postAndUnlock(header{kind: frameNotice}, body)
	n.posted = append(n.posted, c)
}

// Send never waits.
func (n *Notices) Send() {
	for _, c := range n.posted {
		if c.posted.Swap(false) {
			c.mu.Lock()
			c.writeNowAndUnlock()
		}
	}
}

// NotifyAll sends a notice to every client.
func (s *Server) NotifyAll(notice msgp.Marshaler) {
	notices := s.Notices()
	defer notices.Send()
	for to := range s.notified.Range {
		notices.Add(to.(ident.Client), notice)
	}
}

// takeNotices makes this the connection for its client's notices, at its first call in the Control lane. mu is held.
func (c *serverConn) takeNotices(called *service) {
	if !c.notified && called.lane == Control && c.from.Role != creds.Node {
		c.notified = true
		c.server.notified.Store(c.client, c)
	}
}

func (c *clientConn) handleNotice(h header) error {
	notice, err := c.readBody(h, false)
	if err != nil {
		return err
	}
	if c.onNotice != nil {
		c.onNotice(notice.message.bytes)
	}
	notice.message.release()
	return nil
}

// CallUnless is Call, but fails with ErrForestalled if answered is closed first. The handler is then left to finish.
// Unless placed is nil, it is called once no later call can get ahead of this one on its connection, and must not block.
func (m Method[Req, Resp]) CallUnless(ctx context.Context, c *Client, addr string, req *Req, answered <-chan struct{}, placed func(), payload ...[]byte) (*Resp, error) {
	request, err := m.encodeRequest(c, req, payload)
	if err != nil {
		return nil, err
	}
	reply, err := c.call(ctx, endpoint{addr, m.Lane}, callKind{id: m.ID, lingers: m.Lingers, queues: m.Queues, answered: answered, placed: placed}, request, nil)
	return m.decodeReply(addr, reply, err)
}

// forget drops a call's reply, should it still come.
func (c *clientConn) forget(id callID, call *clientCall) {
	c.mu.Lock()
	_, open := c.calls[id]
	delete(c.calls, id)
	c.setWaiting(call, false)
	c.mu.Unlock()
	if open { // otherwise its outcome is on its way into the channel
		c.recycle(call)
	}
}
