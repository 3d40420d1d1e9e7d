package fsclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// changingFor is how long a file that got no lease is read from its owner before a lease is asked for again.
const changingFor = 100 * time.Millisecond

// changing follows a reader of a file that gets no lease. Each of its reads must ask the owner. But a stream through chunks that
// do not change asks only for their names, and so keeps the caches and the read-ahead.
type changing struct {
	until atomic.Int64  // a clock.Instant before which reads take their bytes from the owner
	since atomic.Uint64 // the DataVersion that first came without a lease, or zero
	next  atomic.Uint64 // where the last read without a lease ended
}

func (ch *changing) skipsCaches(c clock.Clock) bool {
	until := ch.until.Load()
	return until != 0 && int64(c.Now()) < until
}

func (ch *changing) noteLeased() {
	if ch.since.Load() != 0 {
		ch.until.Store(0)
		ch.since.Store(0)
	}
}

// cacheable cuts short an inode that has come without a lease, and reports whether a range of it is still worth the caches.
// It then ends before the next chunk that has changed lately, so that no chunk is fetched in one version after another.
func (ch *changing) cacheable(ctx context.Context, c *Client, inode *fsop.Inode, from, to uint64) bool {
	ch.since.CompareAndSwap(0, uint64(inode.DataVersion))
	inOrder := ch.next.Swap(to) == from && from > 0
	if to = min(to, inode.Size); inOrder && !c.mustRecall(&inode.Attr) {
		since := ident.Pos(ch.since.Load())
		for at := from - from%chunk.Size; at < min(inode.Size, to+maxReadAhead+chunk.Size); at += chunk.Size {
			if ref, err := c.chunkAt(ctx, inode, at/chunk.Size); err != nil || ref.Version >= since {
				inode.Size = at
			}
		}
		if to <= inode.Size {
			return true
		}
	}
	ch.until.Store(int64(c.clock.Now().Add(changingFor)))
	return false
}
