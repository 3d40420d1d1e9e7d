package wire

import (
	"context"
	"errors"
)

// errReadingMoved ends a goroutine's turn at reading a connection, which stays open.
var errReadingMoved = errors.New("another goroutine reads the connection")

// inlineContext is the context of a handler that runs on its connection's reading goroutine. Whoever is about to wait
// asks for Done, so that is when another goroutine takes over the reading.
type inlineContext struct {
	context.Context
	call *serverCall
}

func (p inlineContext) Done() <-chan struct{} {
	c := p.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.call.onReader {
		p.call.onReader = false
		c.goroutines.Add(1)
		c.server.workers.start(c) // whose stack has grown already
	}
	return p.Context.Done()
}

// WillWait is for the handler of a Prompt method that is about to wait for something other than ctx.
func WillWait(ctx context.Context) { ctx.Done() }

// runPromptly runs a handler on the reading goroutine.
func (call *serverCall) runPromptly() error {
	call.onReader = true
	call.service.serve(inlineContext{call.ctx, call}, call.conn.from, call.request, call)
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	if !call.onReader {
		return errReadingMoved
	}
	call.onReader = false
	return nil
}
