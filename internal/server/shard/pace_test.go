package shard

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFlushesThatAreGivenUpCostLaterOnesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, calm := newPace(), func() bool { return false }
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
