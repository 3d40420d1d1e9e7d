package tier

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// yieldingBytes of cold reads are under way beside a flush that goes first. Each read counts as leastYielding or more.
	yieldingBytes = 2 * chunk.Size
	leastYielding = 32 << 10
	// longestYield bounds what that adds to a read.
	longestYield = waits.GivingWay
)

// rightOfWay lets the flushes that empty a full journal go before cold reads. A link is shared by connections, and each
// GET has one of its own, so a crowd of readers would otherwise leave those flushes next to nothing.
type rightOfWay struct {
	flushes atomic.Int64
	reading *semaphore.Weighted
}

// GoFirst says that changes wait for a flush, until it calls done.
func (t *Tier) GoFirst() (done func()) {
	t.way.flushes.Add(1)
	return func() { t.way.flushes.Add(-1) }
}

// giveWay returns once a cold read may begin. It holds none back while the link has room, or while the store and not
// the link is what the flushes wait for.
func (t *Tier) giveWay(ctx context.Context, bytes int64) (done func()) {
	if busy := t.gateway.uplink.busy; t.way.flushes.Load() == 0 || busy == nil || !busy() || t.ThrottledPut() > 0 {
		return func() {}
	}
	bytes = min(max(bytes, leastYielding), yieldingBytes)
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	if t.way.reading.Acquire(ctx, bytes) != nil {
		return func() {}
	}
	return func() { t.way.reading.Release(bytes) }
}
