package journal

import (
	"context"
	"math"
	"sync"
	"time"
)

// Need says how much a flush is needed. The more it is, the more of a node's link its fetches take.
type Need int

const (
	// CanWait gives way to everything while the node is congested.
	CanWait Need = iota
	// Soon keeps an idle link full, whether or not the node is congested.
	Soon
	// Now is for a flush that changes wait for. It keeps its share of a link that others fill.
	Now
)

// flushFetches is how many fetches of each Need may be under way at once. That bounds what a client's fetch can queue behind.
var flushFetches = [...]int{CanWait: 1, Soon: 4, Now: 32}

type flushKey struct{}

// ForFlush returns a context whose calls of Payload and Pick take turns with those of other flushes. They ask for
// its need only if they must fetch.
func ForFlush(ctx context.Context, need func() Need) context.Context {
	return context.WithValue(ctx, flushKey{}, need)
}

func flushNeed(ctx context.Context) (need Need, isFlush bool) {
	if ask, isFlush := ctx.Value(flushKey{}).(func() Need); isFlush {
		return ask(), true
	}
	return 0, false
}

// fetchQueueTime bounds the queue that the fetches of flushes make themselves. On a thin link, the copies of segments that
// share their connection would otherwise outlast their timeout, and be sent again.
const fetchQueueTime = time.Second

// flushTurns has a queue for each Need, so that no flush waits behind one that is needed less.
type flushTurns [len(flushFetches)]*fetchQueue

func newFlushTurns() (t flushTurns) {
	for need, most := range flushFetches {
		t[need] = &fetchQueue{most: most, next: make(chan struct{}, 1), freed: make(chan struct{}, 1)}
	}
	return t
}

// fetchQueue lets one more fetch run than have ended in about the last fetchQueueTime, up to most. By Little's law each
// then takes about that long on a full link. While they take less, their number doubles with each round trip.
type fetchQueue struct {
	most  int
	next  chan struct{} // held by the fetch that is next
	freed chan struct{} // wakes that one

	mu      sync.Mutex // guards the rest
	running int
	ended   float64 // which fades by 1/e in each fetchQueueTime
	asOf    time.Time
}

// take waits for room among the fetches. One that takes long loses its turn, since its replicas may be away.
func (t *flushTurns) take(ctx context.Context, need Need) (release func(), _ error) {
	q := t[need]
	select {
	case q.next <- struct{}{}:
		defer func() { <-q.next }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for !q.tryBegin() {
		select {
		case <-q.freed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	free := sync.OnceFunc(q.end)
	overdue := time.AfterFunc(catchUpTimeout, free)
	return func() { overdue.Stop(); free() }, nil
}

func (q *fetchQueue) tryBegin() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.fade(); q.running >= min(q.most, 1+int(math.Round(q.ended))) {
		return false
	}
	q.running++
	return true
}

func (q *fetchQueue) end() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fade()
	q.running, q.ended = q.running-1, q.ended+1
	select {
	case q.freed <- struct{}{}:
	default:
	}
}

// fade needs mu.
func (q *fetchQueue) fade() {
	now := time.Now()
	q.ended, q.asOf = q.ended*math.Exp(-float64(now.Sub(q.asOf))/float64(fetchQueueTime)), now
}
