package diskcache

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// queueBytes bounds the pieces that wait for the disk. They share their memory with the client's cache, until that evicts them.
const queueBytes = 16 << 20

type piece struct {
	name chunk.Name
	from int
	data []byte
	kept chan<- error // if set, has room for the result
}

func (p piece) weight() int64 { return int64(max(len(p.data), BlockSize)) }

// queue slows its adders to the disk's pace, so that a first read leaves everything behind for the second. A disk that
// makes one wait for stall.Timeout has its pieces dropped instead, until it has emptied the queue.
type queue struct {
	pieces chan piece // never full, by the weights
	room   *semaphore.Weighted
	behind atomic.Bool
}

func newQueue() *queue {
	return &queue{pieces: make(chan piece, queueBytes/BlockSize), room: semaphore.NewWeighted(queueBytes)}
}

func (q *queue) add(p piece) (queued bool) {
	if !q.room.TryAcquire(p.weight()) && (q.behind.Load() || !q.awaitRoom(p)) {
		return false
	}
	q.pieces <- p
	return true
}

func (q *queue) awaitRoom(p piece) bool {
	ctx, cancel := context.WithTimeout(context.Background(), stall.Timeout)
	defer cancel()
	if q.room.Acquire(ctx, p.weight()) != nil {
		q.behind.Store(true)
		return false
	}
	return true
}

// done is called for each piece that was taken from pieces.
func (q *queue) done(p piece) {
	if q.room.Release(p.weight()); len(q.pieces) == 0 {
		q.behind.Store(false)
	}
}
