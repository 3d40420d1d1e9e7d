package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
)

const (
	// flushCredit lets small flushes pass together after a pause.
	flushCredit = 4 << 20
	// longestDebt bounds for how long earlier flushes can hold up the next.
	longestDebt = 5 * time.Second
	// flushPoll is how often the flush that is next looks whether the pace has risen.
	flushPoll = 100 * time.Millisecond
)

// flushQueue gives a node's flushes their turns in order of arrival, at the rate of a flushpolicy.Pace.
type flushQueue struct {
	written atomic.Int64 // by clients, since the last advance

	mu      sync.Mutex // guards the rest
	pace    flushpolicy.Pace
	credit  float64 // in bytes. The next flush goes once it is not negative
	asOf    time.Time
	waiting []*waitingFlush
}

type waitingFlush struct {
	turnRequest
	next chan struct{} // closed once it is first in the queue
}

// turnRequest describes a flush that can wait.
type turnRequest struct {
	bytes    int64 // zero if it no longer can, or is no longer due
	within   time.Duration
	pressure float64
}

// await returns once a flush has its turn, or needs none. It calls describe again from time to time, without a lock.
func (q *flushQueue) await(ctx context.Context, describe func() turnRequest) error {
	w := &waitingFlush{next: make(chan struct{})}
	q.enter(w)
	defer q.leave(w)
	for next, wait := w.next, tierEvery; ; {
		r := describe()
		if r.bytes == 0 {
			return nil
		}
		if first, left := q.takeTurn(w, r); first && left == 0 {
			return nil
		} else if first {
			next, wait = nil, min(left, flushPoll)
		}
		select {
		case <-next:
		case <-time.After(wait):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (q *flushQueue) enter(w *waitingFlush) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance()
	if q.waiting = append(q.waiting, w); len(q.waiting) == 1 {
		close(w.next)
	}
}

func (q *flushQueue) leave(w *waitingFlush) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, w)
	if q.waiting = slices.Delete(q.waiting, i, i+1); i == 0 && len(q.waiting) > 0 {
		close(q.waiting[0].next)
	}
}

// takeTurn takes the turn if the flush is first, and no time is left to wait.
func (q *flushQueue) takeTurn(w *waitingFlush, r turnRequest) (first bool, left time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w.turnRequest = r; q.waiting[0] != w {
		return false, 0
	}
	if q.advance(); q.credit < 0 {
		return true, time.Millisecond + time.Duration(-q.credit/q.pace.Rate()*float64(time.Second))
	}
	q.credit -= float64(r.bytes)
	return true, 0
}

type turnKey struct{}

// withTurn returns the context of a flush that has had its turn, and so has paid.
func withTurn(ctx context.Context) context.Context { return context.WithValue(ctx, turnKey{}, true) }

// charge counts a pack, unless its flush has paid. The others then make up for one that could not wait.
func (q *flushQueue) charge(ctx context.Context, bytes int64) {
	if ctx.Value(turnKey{}) != nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance()
	q.credit -= float64(bytes)
}

// advance brings the pace and the credit up to now. The caller holds q.mu.
func (q *flushQueue) advance() {
	all := turnRequest{within: time.Hour}
	for _, w := range q.waiting {
		if w.bytes > 0 {
			all = turnRequest{all.bytes + w.bytes, min(all.within, w.within), max(all.pressure, w.pressure)}
		}
	}
	elapsed := time.Since(q.asOf)
	q.pace.Wrote(q.written.Swap(0), elapsed)
	q.pace.Waiting(all.bytes, all.within, all.pressure)
	rate := q.pace.Rate()
	q.credit, q.asOf = min(flushCredit, max(q.credit, -rate*longestDebt.Seconds())+rate*elapsed.Seconds()), time.Now()
}
