package tier

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// yieldPoll is how soon a write that yields notices that it no longer should.
const yieldPoll = 500 * time.Millisecond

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
	if l.turnstile.TryAcquire(1) {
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
	return leave
}
