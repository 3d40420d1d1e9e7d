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

// ShrinkFullOverlay has changes wait for a checkpoint at so many bytes. The test must not be parallel.
func ShrinkFullOverlay(t *testing.T, bytes int64) { t.Cleanup(fullOverlayBytes.Shrink(bytes)) }
