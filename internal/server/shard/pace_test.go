package shard

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestFlushesThatAreGivenUpCostLaterOnesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, calm := newPace(func() (time.Duration, bool) { return 0, false }), func() bool { return false }
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var flushes sync.WaitGroup
		for range 1000 {
			flushes.Go(func() { _ = p.flush(ctx, packBytes, calm) })
		}
		flushes.Wait()
		began, one := time.Now(), time.Duration(packBytes/float64(p.flushed.Limit())*float64(time.Second))
		if err := p.flush(t.Context(), packBytes, calm); err != nil || time.Since(began) > 2*one || time.Since(began) < one/2 {
			t.Errorf("a flush waited %v for a turn of %v, with the error %v", time.Since(began), one, err)
		}
	})
}

func TestHandoffsWaitForTheirHoldersOnlyWhileADrainHasTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const told, due = time.Second, 15 * time.Second
		began := time.Now()
		p := newPace(func() (time.Duration, bool) { return due - time.Since(began), time.Since(began) >= told })
		p.followers.SetLimit(holdersBurst) // so each of the handoffs below takes a second
		var handoffs sync.WaitGroup
		for range 100 {
			handoffs.Go(func() { _ = p.holders(t.Context(), holdersBurst) })
		}
		if handoffs.Wait(); time.Since(began) > due/2 || time.Since(began) < due/4 {
			t.Errorf("the handoffs of a drain that was due after %v took %v", due, time.Since(began))
		}
	})
}

// PaceFlushes gives the nodes that start during a test so many bytes a second, and none saved up. The test must not be parallel.
func PaceFlushes(t *testing.T, bytes rate.Limit) {
	usual := newFlushLimiter
	t.Cleanup(func() { newFlushLimiter = usual })
	newFlushLimiter = func() *rate.Limiter {
		limiter := rate.NewLimiter(bytes, packBytes)
		limiter.AllowN(time.Now(), packBytes)
		return limiter
	}
}
