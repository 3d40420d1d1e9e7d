package journal

import (
	"context"
	"sync"
	"time"
)

// Need says how much a flush is needed. The more it is, the more of a node's link its fetches take.
type Need int

const (
	// CanWait gives way to everything while the node is congested.
	CanWait Need = iota
	// Soon keeps an idle link full, whether or not the node is congested.
	Soon
	// Now is for a flush that changes wait for. It keeps its share of a link that others fill.
	Now
)

// flushFetches is how many fetches of each Need are under way at once. That bounds what a client's fetch can queue behind.
var flushFetches = [...]int{CanWait: 1, Soon: 4, Now: 32}

type flushKey struct{}

// ForFlush returns a context whose calls of Payload and Pick take turns with those of other flushes. They ask for
// its need only if they must fetch.
func ForFlush(ctx context.Context, need func() Need) context.Context {
	return context.WithValue(ctx, flushKey{}, need)
}

func flushNeed(ctx context.Context) (need Need, isFlush bool) {
	if ask, isFlush := ctx.Value(flushKey{}).(func() Need); isFlush {
		return ask(), true
	}
	return 0, false
}

// flushTurns has a semaphore for each Need, so that no flush queues behind one that is needed less.
type flushTurns [len(flushFetches)]chan struct{}

func newFlushTurns() (t flushTurns) {
	for need, atOnce := range flushFetches {
		t[need] = make(chan struct{}, atOnce)
	}
	return t
}

// take waits for room among the fetches. One that takes long loses its turn, since its replicas may be away.
func (t *flushTurns) take(ctx context.Context, need Need) (release func(), _ error) {
	select {
	case t[need] <- struct{}{}:
		free := sync.OnceFunc(func() { <-t[need] })
		overdue := time.AfterFunc(catchUpTimeout, free)
		return func() { overdue.Stop(); free() }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
