package cache

import (
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/stall"
)

// mostLongReads keep a drive busy. The rest of the clients' read-ahead waits outside it, where it delays no tile, and
// does not make the drive look slow.
const mostLongReads = 16

// longReads is the queue before a disk. What the disk cannot give in time is a miss, and so goes to another source.
type longReads struct {
	places  chan struct{} // has a value for each read that is under way
	waiting atomic.Int64
	usual   atomic.Int64 // is a moving average of how long a read keeps its place
	// onlySource, if set, reports whether a miss would have nowhere to go.
	onlySource atomic.Pointer[func() bool]
}

// enter takes a place, which leave gives back, or returns nil. One miss may ask a disk of each zone, and its own more than
// once. So a read whose turn is not in sight is refused at once, and only a wrong estimate costs a wait for nothing.
func (q *longReads) enter() (leave func()) {
	select {
	case q.places <- struct{}{}:
	default:
		if !q.await() {
			return nil
		}
	}
	began := time.Now()
	return func() {
		q.usual.Add((int64(time.Since(began)) - q.usual.Load()) / mostLongReads)
		<-q.places
	}
}

func (q *longReads) await() (entered bool) {
	ahead := q.waiting.Add(1) - 1
	defer q.waiting.Add(-1)
	if time.Duration(ahead*q.usual.Load()/mostLongReads) > stall.Timeout/2 && q.mayRefuse() {
		return false
	}
	late := time.NewTicker(stall.Timeout)
	defer late.Stop()
	for {
		select {
		case q.places <- struct{}{}:
			return true
		case <-late.C:
			if q.mayRefuse() {
				return false
			}
		}
	}
}

func (q *longReads) mayRefuse() bool {
	onlySource := q.onlySource.Load()
	return onlySource == nil || !(*onlySource)()
}
