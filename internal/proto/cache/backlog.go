package cache

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const backlogEntryOverhead = 128

var errBacklogStuck = errors.New("its cache disk takes no writes")

// named is a whole chunk with its name.
type named struct {
	name  chunk.Name
	whole chunk.Summed
	queue queue      // that it starts in
	zone  ident.Zone // whose holder it is pushed to. Without one, it goes to its first holder
	// inMemory stands for whole, which is to be taken from the memory if it is still there.
	inMemory bool
}

func (n named) size() int { return len(n.whole.Data) + len(n.whole.Sums) }

// backlog passes chunks in batches to one consumer. When that falls behind, chunks are dropped.
type backlog struct {
	limit int
	wake  chan struct{}

	mu      sync.Mutex // guards the rest
	waiting []named
	bytes   int           // of those, and of the batch being consumed
	drained chan struct{} // if anybody waits, it is closed after the next batch
}

func newBacklog(limit int) *backlog { return &backlog{limit: limit, wake: make(chan struct{}, 1)} }

func (b *backlog) add(item named) (taken bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes+item.size()+backlogEntryOverhead > b.limit {
		return false
	}
	b.waiting, b.bytes = append(b.waiting, item), b.bytes+item.size()+backlogEntryOverhead
	select {
	case b.wake <- struct{}{}:
	default:
	}
	return true
}

// addPatiently waits for room, for as long as the consumer ends a batch within each patience.
func (b *backlog) addPatiently(ctx context.Context, item named, timeout time.Duration) error {
	for {
		b.mu.Lock()
		if b.drained == nil {
			b.drained = make(chan struct{})
		}
		drained := b.drained
		b.mu.Unlock()
		if b.add(item) {
			return nil
		}
		select {
		case <-drained:
		case <-time.After(timeout):
			return errBacklogStuck
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// consume passes on all that is added until stop is closed.
func (b *backlog) consume(stop <-chan struct{}, fn func([]named)) {
	for stopped := false; !stopped; {
		select {
		case <-b.wake:
		case <-stop:
			stopped = true
		}
		b.mu.Lock()
		batch, bytes := b.waiting, b.bytes
		b.waiting = nil
		b.mu.Unlock()

		fn(batch)

		b.mu.Lock()
		if b.bytes -= bytes; b.drained != nil {
			close(b.drained)
			b.drained = nil
		}
		b.mu.Unlock()
	}
}
