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

// turnWithin bounds the wait of a numbered write that has overtaken another, since that one may need the memory which it holds.
// It is then refused, and its client sends it again.
const turnWithin = 100 * time.Millisecond

// writeTurns puts numbered writes back in order. It has a channel for each numberedWrite that a later one waits for.
type writeTurns struct{ awaited sync.Map }

type numberedWrite struct {
	ino    ident.Ino
	number uint64
}

// await returns once the write before this one has been tried. The caller calls pass once this one has been.
func (t *writeTurns) await(ctx context.Context, commits *commit.Pipeline, w *fsop.Write) {
	if w.After == 0 {
		return
	}
	before, tried := numberedWrite{w.Ino, w.After}, chan struct{}(nil)
	_ = commits.Inspect(ctx, func() error { // The write meets any error again.
		early, err := namespace.View{Map: commits.Store()}.IsEarly(w)
		if early {
			tried = make(chan struct{})
			t.awaited.Store(before, tried)
		}
		return err
	})
	if tried != nil {
		wire.WillWait(ctx)
		_, _ = commits.AwaitEither(ctx, tried, time.After(turnWithin))
		t.awaited.CompareAndDelete(before, tried)
	}
}

func (t *writeTurns) pass(w *fsop.Write) {
	waiting, _ := t.awaited.LoadAndDelete(numberedWrite{w.Ino, w.Number})
	if tried, is := waiting.(chan struct{}); is {
		close(tried)
	}
}
