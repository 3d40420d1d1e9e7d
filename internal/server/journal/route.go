package journal

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// An owner has several routes to a peer, each with a connection and a pipeline of its own. Logs with little to send share the
// light route, so they never wait behind another log's payloads, nor for a lost packet of those. The others spread over the heavy
// routes, since one connection may not fill a link. A connection is dialled only once its route is needed.
const (
	lightRoute = 0
	firstHeavy = 1
	routes     = firstHeavy + wire.WideLanes

	// A log takes a heavy route if it has more than lightOffer bytes to send.
	lightOffer = 32 << 10
	// A heavy route is passed over while it has spillFrom bytes in flight, unless all have.
	spillFrom = 128 << 10
)

// route is one way to a peer, with the followers that wait for it.
type route struct {
	building                sync.Mutex // makes the order of serials that of the records, and guards lastSerial
	lastSerial              uint64
	inFlight, bytesInFlight atomic.Int64

	awaited atomic.Bool // the queue is not empty; it changes under mu
	mu      sync.Mutex  // guards queue
	queue   []*follower
}

// appendOver returns appendMethod for a route's connection.
func appendOver(route int) wire.Method[offerBatch, answerBatch] {
	method := appendMethod
	if route != lightRoute {
		method.Lane = wire.Wide + wire.Lane(route-firstHeavy)
	}
	return method
}

// enqueue is followed by the peer's send or wake.
func (r *route) enqueue(f *follower) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue = append(r.queue, f)
	r.awaited.Store(true)
}

// dequeue returns the follower whose turn it is, or nil.
func (r *route) dequeue() *follower {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) == 0 {
		return nil
	}
	f := r.queue[0]
	r.queue[0] = nil
	r.queue = r.queue[1:]
	r.awaited.Store(len(r.queue) > 0)
	return f
}

func (r *route) hasRoom() bool {
	batches := r.inFlight.Load()
	return batches < pipelineDepth || batches < lightDepth && r.bytesInFlight.Load() < lightBytes
}

// route picks the way for what the follower has yet to send. It keeps to a heavy route until all its records there have landed.
// So only those on the light route can be overtaken by another connection's. The caller holds the log's mu.
func (f *follower) route() int {
	l, p := f.log, f.peer
	for route := firstHeavy; route < routes; route++ {
		if f.inFlight[route] > 0 || f.scheduled[route] {
			return route
		}
	}
	if l.tail.bytesAfter(f.sent.Pos) <= lightOffer || p.local() {
		return lightRoute
	}
	return p.heavyRoute()
}

// heavyRoute returns the first that has little in flight, or else the emptiest. A peer that lags is given no further
// connection, since that would only take more of its link from its own clients.
func (p *peer) heavyRoute() int {
	_, all := p.inFlight(firstHeavy)
	lags := !p.backlog.allows(largeLane, all, p.service.clock.Now())
	best, least := firstHeavy, int64(math.MaxInt64)
	for route := firstHeavy; route < routes && least >= spillFrom; route++ {
		if bytes := p.routes[route].bytesInFlight.Load(); bytes < least && (bytes > 0 || !lags) {
			best, least = route, bytes
		}
	}
	return best
}

// inFlight adds up the peer's routes from the given one on.
func (p *peer) inFlight(first int) (batches, bytes int64) {
	for route := first; route < routes; route++ {
		batches, bytes = batches+p.routes[route].inFlight.Load(), bytes+p.routes[route].bytesInFlight.Load()
	}
	return batches, bytes
}
