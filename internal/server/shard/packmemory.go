package shard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// longestThrottledHold is how long throttled packs may keep all others from being put together.
const longestThrottledHold = 10 * time.Second

var errMemoryWanted = errors.New("other packs wait for this one's memory")

// packBudget is the memory for the packs under way on one node.
type packBudget struct {
	*semaphore.Weighted
	waiting, granted atomic.Int64
}

func (b *packBudget) acquire(ctx context.Context, bytes int64) error {
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	err := b.Acquire(ctx, bytes)
	if err == nil {
		b.granted.Add(1)
	}
	return err
}

// untilWanted returns the context of a pack's PUT. It ends with errMemoryWanted once PUTs are throttled, and others have long
// waited for memory that nobody frees. The store may be refusing only this shard's prefix. If it refuses all, no pack was moving anyway.
func (b *packBudget) untilWanted(ctx context.Context, throttled func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for granted := b.granted.Load(); clock.Sleep(ctx, longestThrottledHold) == nil; granted = b.granted.Load() {
			if b.waiting.Load() > 0 && b.granted.Load() == granted && throttled() {
				cancel(errMemoryWanted)
			}
		}
	})
	return ctx, func() { cancel(nil); watching.Wait() }
}
