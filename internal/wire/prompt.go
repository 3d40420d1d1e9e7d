package wire

import (
	"context"
	"errors"
)

// errReadingMoved ends a goroutine's turn at reading a connection, which stays open.
var errReadingMoved = errors.New("another goroutine reads the connection")

// promptContext is the context of a handler that runs on its connection's reading goroutine. Whoever is about to wait
// asks for Done, so that is when another goroutine takes over the reading.
type promptContext struct {
	context.Context
	conn *serverConn
	// reading means that the handler's goroutine is still the one that reads. conn.mu guards it.
	reading bool
}

func (p *promptContext) Done() <-chan struct{} {
	c := p.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.reading {
		p.reading = false
		c.startReading()
	}
	return p.Context.Done()
}

// runPromptly answers a call on the reading goroutine. Its reply leaves with those of the requests that came with it.
func (call *serverCall) runPromptly() error {
	c := call.conn
	defer call.cancel(errCallerLeft)
	ctx := &promptContext{Context: call.ctx, conn: c, reading: true}
	h, reply := call.answerAndLock(ctx)
	if !ctx.reading {
		c.sendAndUnlock(h, reply)
		return errReadingMoved
	}
	ctx.reading = false
	c.postAndUnlock(h, reply)
	return nil
}
