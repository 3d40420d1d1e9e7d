package tier

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
)

const (
	// yieldPoll is how soon a write that yields notices that it no longer should.
	yieldPoll = 500 * time.Millisecond
	// yieldRest is how long it waits after the store has refused even the least rate, so as to yield to other nodes too.
	yieldRest = 2 * time.Second
)

type yieldKey struct{}

// Yielding returns a context whose writes let others go first for as long as yields says so. Only one such write at a time
// queues for the pacer. So they use all the rate that is left, and never stop, but a crowd of them delays nobody else.
func Yielding(ctx context.Context, yields func() bool) context.Context {
	return context.WithValue(ctx, yieldKey{}, yields)
}

// yield returns once a request may queue for the pacer. The caller calls leave when it has passed.
func (l lane) yield(ctx context.Context) (leave func()) {
	yields, _ := ctx.Value(yieldKey{}).(func() bool)
	if yields == nil || l.turnstile == nil {
		return func() {}
	}
	leave = func() { l.turnstile.Release(1) }
	if l.pacer.sinceOverwhelmed() >= yieldRest && l.turnstile.TryAcquire(1) {
		return leave
	}
	waiting, hurry := context.WithCancel(ctx)
	defer hurry()
	go func() {
		defer hurry()
		for yields() && clock.Sleep(waiting, yieldPoll) == nil {
			continue
		}
	}()
	if l.turnstile.Acquire(waiting, 1) != nil {
		return func() {}
	}
	if rest := yieldRest - l.pacer.sinceOverwhelmed(); rest > 0 {
		_ = clock.Sleep(waiting, rest) // the pacer notices the end of ctx
	}
	return leave
}
