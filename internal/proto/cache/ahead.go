package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// awaitedFor is how long a chunk that was loaded ahead keeps its room, if its reader does not come. A player that jumps
// has that much less room meanwhile.
const awaitedFor = time.Second

// ahead bounds the chunks that have been loaded and not yet read. The expected queue evicts its oldest first, so further
// loads would push out just those that are needed next.
type ahead struct {
	room   *semaphore.Weighted // in bytes
	unread sync.Map            // from a chunk's name to the context.CancelFunc that ends its turn
	// slack is how much less than a full chunk a load reserves. A size is known only afterwards, so this follows recent ones.
	slack atomic.Int64
}

// newAhead leaves a quarter of the queue's share to the chunks that are being read.
func newAhead(m *memory) *ahead {
	return &ahead{room: semaphore.NewWeighted(max(m.capacity/m.shares[expected]*3/4, chunk.Size))}
}

// load calls fetch, which returns the chunk's size, once there is room. It does not if the chunk is read first, or is
// being loaded already.
func (a *ahead) load(ctx context.Context, name chunk.Name, fetch func() (int, error)) error {
	turn, end := context.WithCancel(context.WithoutCancel(ctx))
	if _, loading := a.unread.LoadOrStore(name, end); loading {
		end()
		return nil
	}
	context.AfterFunc(turn, func() { a.unread.Delete(name) })
	defer context.AfterFunc(ctx, end)()
	reserved := chunk.Size - a.slack.Load()
	if a.room.Acquire(turn, reserved) != nil {
		return context.Cause(ctx)
	}
	size, err := fetch()
	if err == nil {
		a.slack.Store(chunk.Size - max(int64(size), reserved/2))
	} else {
		end()
	}
	late := time.AfterFunc(awaitedFor, end)
	context.AfterFunc(turn, func() {
		late.Stop()
		a.room.Release(reserved)
	})
	return err
}

func (a *ahead) noteRead(name chunk.Name) {
	if end, awaited := a.unread.Load(name); awaited {
		end.(context.CancelFunc)()
	}
}
