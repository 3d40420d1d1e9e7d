package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// turnWithin bounds the wait of a write for one that it has overtaken, since that one may need the memory which it holds.
// It is then refused, and its client sends it again.
const turnWithin = 100 * time.Millisecond

// writeTurns puts numbered and chained writes back in order.
type writeTurns struct {
	// awaited has a channel for each turn that a later one waits for, and running a key for each that has arrived and not passed.
	awaited, running sync.Map
}

// turn is a write's place among those of its client to a file: its Number, or in a chain its ticket's Seq.
type turn struct {
	client ident.Client
	ino    ident.Ino
	number uint64
}

// turnsOf returns the turn of a change and the one before it. The number of either is zero if there is none.
func turnsOf(c *fsop.Change) (own, before turn) {
	switch w := c.Write; {
	case w != nil && w.IsChained():
		return turn{c.Ticket.Client, w.Ino, c.Ticket.Seq}, turn{c.Ticket.Client, w.Ino, w.PriorSeq}
	case w != nil:
		return turn{c.Ticket.Client, w.Ino, w.Number}, turn{c.Ticket.Client, w.Ino, w.After}
	}
	return own, before
}

// await returns once the write before this one has been tried, however long that waits here for room. The caller calls pass once
// this one has been.
func (t *writeTurns) await(ctx context.Context, commits *commit.Pipeline, c *fsop.Change) {
	own, before := turnsOf(c)
	if t.running.Store(own, nil); before.number == 0 || before.number >= own.number {
		return
	}
	var tried chan struct{}
	_ = commits.Inspect(ctx, func() error { // The write meets any error again.
		early, err := namespace.View{Map: commits.Store()}.IsEarly(c)
		if early {
			tried = make(chan struct{})
			t.awaited.Store(before, tried)
		}
		return err
	})
	if tried == nil {
		return
	}
	defer t.awaited.CompareAndDelete(before, tried)
	wire.WillWait(ctx)
	for running := true; running; _, running = t.running.Load(before) {
		if late, err := commits.AwaitEither(ctx, tried, time.After(turnWithin)); !late || err != nil {
			return
		}
	}
}

func (t *writeTurns) pass(own turn) {
	t.running.Delete(own)
	waiting, _ := t.awaited.LoadAndDelete(own)
	if tried, is := waiting.(chan struct{}); is {
		close(tried)
	}
}
