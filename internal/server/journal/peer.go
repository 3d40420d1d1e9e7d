package journal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// pipelineDepth batches may be in flight on a route, or lightDepth while they hold under lightBytes in all. Beyond
	// that, offers gather into larger ones, and may wait for up to a round trip.
	pipelineDepth = 4
	lightDepth    = 8
	lightBytes    = 1 << 20
	// From busyDepth batches in flight, a peer counts as busy.
	busyDepth = 3

	// A batch up to smallBatch is sent by whoever built it. For a larger one, waking a goroutine is the lesser delay.
	smallBatch = 128 << 10

	callTimeout = 5 * time.Second
	// To send a batch again only lengthens the queue that it is in. A connection that is dead fails sooner by itself.
	loadedTimeout = 20 * time.Second
)

var (
	// maxBatchBytes is where a batch stops taking offers.
	maxBatchBytes = limit.Declare[int64]("bytes in a batch for a replica", 2<<20, 8<<10)
	// maxOfferBytes is where an offer stops taking records.
	maxOfferBytes = limit.Declare[int64]("bytes in an offer to a replica", 1<<20, 4<<10)
)

// peer carries all of this node's logs to one volume, which may be its own.
type peer struct {
	service *Service
	volume  ident.Volume
	ctx     context.Context
	stop    context.CancelFunc
	woken   atomic.Bool // a goroutine is about to take batches

	// owed is the bytes admitted or appended for this volume that it has not acknowledged.
	owed atomic.Int64
	room atomic.Pointer[room] // as last heard, or nil
	// unansweredSince is when the oldest heartbeat since the last answer was sent, or zero.
	unansweredSince atomic.Int64
	silent          atomic.Bool
	// missedBeats counts the heartbeats sent since the last answer to boot, which Service.mu guards.
	missedBeats atomic.Int64
	boot        ident.Boot
	beats       atomic.Uint64
	// shunnedUntil puts the volume last among the sources of a fetch, after another has answered sooner.
	shunnedUntil atomic.Int64
	due          atomic.Int64  // the clock.Instant by which the volume should be empty, or zero
	lastPaced    [lanes]charge // guarded by admission.mu
	// smallSinceFull is the bytes of small changes admitted since the volume filled. admission.mu guards it.
	smallSinceFull int64
	largeShare     largeShare
	commitTime     commitTime   // as last heard
	queueEnds      atomic.Int64 // a clock.Instant, by when the queue that it last told of will have passed
	backlog        backlog
	routes         [routes]route
	ordering       sync.Mutex // keeps batches in order on their way to this node's own volume
}

// peer returns the peer for a volume. The caller holds mu.
func (s *Service) peer(id ident.Volume) *peer {
	p := s.peers[id]
	if p == nil {
		p = &peer{service: s, volume: id}
		p.ctx, p.stop = context.WithCancel(s.ctx)
		s.peers[id] = p
		s.noteBoot(p, s.view.Load().nodes[id])
	}
	return p
}

func (p *peer) local() bool { return p.volume == p.service.volume.ID() }

// fill is how full the volume is. A silent one counts as empty, since it must hold nothing back.
func (p *peer) fill() float64 {
	if r := p.room.Load(); r != nil && !p.silent.Load() {
		return r.fill()
	}
	return 0
}

// wake is send for the holder of a lock.
func (p *peer) wake() {
	if !p.woken.Swap(true) {
		p.service.spawn(func() {
			p.woken.Store(false)
			p.send()
		})
	}
}

// sendOrWake leaves a busy peer to another goroutine, so that the caller's next records can join the same batch.
func (p *peer) sendOrWake() {
	if batches, _ := p.inFlight(lightRoute); p.local() || batches < busyDepth {
		p.send()
	} else {
		p.wake()
	}
}

// send starts as many batches as there are offers and room for. It never blocks.
func (p *peer) send() {
	if p.local() {
		for p.storeNext() {
		}
		return
	}
	for route := range routes {
		for b := p.nextBatch(route); b != nil; b = p.nextBatch(route) {
			if b.bytes > smallBatch {
				p.service.spawn(func() { p.start(b) })
			} else {
				p.start(b)
			}
		}
	}
}

// nextBatch takes offers from the followers in turn. It returns a batch that counts as in flight, or nil.
func (p *peer) nextBatch(route int) *batch {
	r := &p.routes[route]
	if !r.awaited.Load() {
		return nil
	}
	r.building.Lock()
	defer r.building.Unlock()
	if !r.hasRoom() || p.ctx.Err() != nil {
		return nil
	}
	var b *batch
	for f := r.dequeue(); f != nil; f = r.dequeue() {
		if b == nil {
			b = &batch{route: route}
		}
		if f.fill(b); b.full() {
			break
		}
	}
	if b == nil || len(b.Offers) == 0 {
		return nil
	}
	r.bytesInFlight.Add(b.bytes)
	r.inFlight.Add(1)
	if b.Serial = p.service.serial.Add(1); b.follows {
		b.After = max(r.lastSerial, 1)
	}
	r.lastSerial = b.Serial
	return b
}

// start sends a batch to another node.
func (p *peer) start(b *batch) {
	if err := p.call(b); err != nil {
		p.landing(b)(nil, err)
	}
}

// call is start, but leaves the landing of a batch that cannot be sent to its caller.
func (p *peer) call(b *batch) error {
	if err := p.address(b); err != nil {
		return err
	}
	var parts [][]byte
	b.Sizes, parts = joinRecords(b.records)
	timeout := callTimeout
	if _, bytes := p.inFlight(lightRoute); bytes >= lightBytes {
		timeout = loadedTimeout
	}
	appendOver(b.route).Start(p.service.options.Peers, b.addr, &b.offerBatch, timeout, p.landing(b), parts...)
	return nil
}

// storeNext gives this node's own volume a batch, and reports whether there was one.
func (p *peer) storeNext() bool {
	p.ordering.Lock()
	b := p.nextBatch(lightRoute)
	if b == nil {
		p.ordering.Unlock()
		return false
	}
	var answers []answer
	err := p.address(b)
	if err == nil {
		answers, err = p.service.takeOffers(&b.offerBatch, b.records)
	}
	p.ordering.Unlock()
	p.service.answerOnceSynced(&b.offerBatch, answers, err, p.landing(b))
	return true
}

// landing returns what ends a batch's flight.
func (p *peer) landing(b *batch) func(*answerBatch, error) {
	return func(answers *answerBatch, err error) {
		if !p.answered(b, answers, err) {
			for i, f := range b.followers {
				f.unanswered(b, &b.Offers[i])
			}
		}
		p.routes[b.route].bytesInFlight.Add(-b.bytes)
		p.routes[b.route].inFlight.Add(-1)
		p.send()
	}
}

// beat sends a heartbeat. It never blocks.
func (p *peer) beat(b *batch) {
	switch {
	case p.address(b) != nil:
	case p.local():
		p.service.spawn(func() {
			answers, _, err := p.service.handleHeartbeat(p.ctx, creds.Identity{}, &b.offerBatch, nil)
			p.answered(b, answers, err)
		})
	default:
		answered := func(answers *answerBatch, err error) {
			if p.answered(b, answers, err) {
				p.service.beatTime.add(p.service.clock.Now().Sub(b.sentAt))
			}
		}
		heartbeatMethod.Start(p.service.options.Peers, b.addr, &b.offerBatch, clock.LeaseTerm, answered, p.padding())
	}
}

// address readies a batch that is about to leave.
func (p *peer) address(b *batch) (err error) {
	b.sentAt = p.service.clock.Now()
	b.Envelope, b.addr, err = p.service.address(p.volume)
	return err
}

// answered passes a batch's answers to its followers. It reports whether there were any.
func (p *peer) answered(b *batch, answers *answerBatch, err error) bool {
	s := p.service
	if err == nil && len(answers.Answers) != len(b.Offers) {
		err = wire.Errorf(wire.Invalid, "%d offers got %d answers", len(b.Offers), len(answers.Answers))
	}
	if wire.Is(err, wire.Invalid) || wire.Is(err, wire.Denied) {
		s.options.Log.Error("a journal replica rejects this node's messages", "addr", b.addr, "error", err)
	}
	if err != nil || p.ctx.Err() != nil {
		return false
	}
	p.largeShare.follow(p.room.Swap(&answers.Room), &answers.Room)
	p.commitTime.Store(int64(answers.CommitTime))
	p.queueEnds.Store(int64(b.sentAt.Add(answers.Queue)))
	p.noteDue(b.sentAt, answers.DueIn)
	p.unansweredSince.Store(0)
	p.silent.Store(false)
	p.missedBeats.Store(0)
	now := s.clock.Now()
	if b.bytes > 0 {
		p.backlog.answeredIn(now.Sub(b.sentAt))
	}
	var reached []*waiter
	for i, f := range b.followers {
		reached = append(reached, f.answered(b, &b.Offers[i], answers.Answers[i], now)...)
	}
	s.admission.reconsider()
	s.sawEpoch(answers.Epoch, b.addr)
	wakeAll(reached)
	return true
}
