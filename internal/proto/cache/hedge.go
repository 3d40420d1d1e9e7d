package cache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A read is never given up while its connection's bytes move, since a repeat would only add to a full link. But one connection
// may trickle while all others have room. So a late read also asks the other zones for what they have already.
const (
	// hedgeAfter is several times what read-ahead keeps queued on a full link.
	hedgeAfter = time.Second
	// Hedges may ask for mostHedged bytes at once, and then for one in hedgeShare of all that is read. That bounds their
	// harm where it is the reader's own link that is full.
	mostHedged, hedgeShare = 32 << 20, 16
)

// hedgeBudget is a reader's.
type hedgeBudget struct {
	mu   sync.Mutex
	debt atomic.Int64 // It is changed under mu.
}

func (b *hedgeBudget) spend(bytes int) (affords bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if affords = b.debt.Load()+int64(bytes) <= mostHedged; affords {
		b.debt.Add(int64(bytes))
	}
	return affords
}

func (b *hedgeBudget) earn(bytesRead int) {
	if b.debt.Load() > 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.debt.Store(max(0, b.debt.Load()-int64(bytesRead/hedgeShare)))
	}
}

// hedgedError ends a call whose bytes have come from another zone. They are verified.
type hedgedError struct{ data []byte }

func (*hedgedError) Error() string { return "another zone has answered first" }

// hedged returns the context for a read's call to addr, which may end with a *hedgedError. stop must follow the call.
func (r *Reader) hedged(ctx context.Context, addr string, lane wire.Lane, read reading) (_ context.Context, stop func()) {
	if read.request.Referral == referred || read.request.Keep || r.options.Far != nil && r.options.Far() { // All zones are behind one long link.
		return ctx, func() {}
	}
	ctx, end := context.WithCancelCause(ctx)
	late := time.AfterFunc(hedgeAfter-pingEvery, func() {
		for backlog := r.options.Client.Backlog(addr, lane); clock.Sleep(ctx, pingEvery) == nil; {
			if !backlog.Moves() || !r.hedges.spend(read.length) {
				continue
			}
			others := r.placements.current().caching.holders(placeHash(read.request.Name))
			read.lent = nil // That is the first call's.
			if data, found := r.askLenders(ctx, slices.DeleteFunc(others, func(m *member) bool { return m.addr == addr }), read); found {
				end(&hedgedError{data})
			}
			return
		}
	})
	return ctx, func() {
		late.Stop()
		end(nil)
		r.hedges.earn(read.length)
	}
}
