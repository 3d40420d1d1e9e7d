package journal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	// pipelineDepth batches may be in flight to a peer. While all are, offers gather into larger ones.
	pipelineDepth = 4
	// A batch stops taking offers at maxBatchBytes, and an offer stops taking records at maxOfferBytes.
	maxBatchBytes = 2 << 20
	maxOfferBytes = 1 << 20

	callTimeout = 5 * time.Second
)

// peer carries all of this node's logs to one volume, which may be its own.
type peer struct {
	service *Service
	volume  ident.Volume
	ctx     context.Context
	stop    context.CancelFunc
	ready   chan struct{} // wakes one sender
	started sync.Once     // starts the senders

	// owed is the bytes admitted or appended for this volume that it has not acknowledged.
	owed atomic.Int64
	room atomic.Pointer[room] // as last heard, or nil
	// unansweredSince is when the oldest heartbeat since the last answer was sent, or zero.
	unansweredSince atomic.Int64
	silent          atomic.Bool
	// missedBeats counts the heartbeats sent since the last answer to boot, which Service.mu guards.
	missedBeats atomic.Int64
	boot        ident.Boot
	// shunnedUntil puts the volume last among the sources of a fetch, after another has answered sooner.
	shunnedUntil  atomic.Int64
	nextAdmission [lanes]clock.Instant // guarded by admission.mu

	building   sync.Mutex // makes the order of serials that of the records, and guards lastSerial
	lastSerial uint64
	inFlight   atomic.Int32

	mu    sync.Mutex // guards queue
	queue []*follower
}

// peer returns the peer for a volume. The caller holds mu.
func (s *Service) peer(id ident.Volume) *peer {
	p := s.peers[id]
	if p == nil {
		p = &peer{service: s, volume: id, ready: make(chan struct{}, 1)}
		p.ctx, p.stop = context.WithCancel(s.ctx)
		s.peers[id] = p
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

func (p *peer) enqueue(f *follower) {
	p.started.Do(func() {
		for range pipelineDepth {
			p.service.spawn(p.runSender)
		}
	})
	p.mu.Lock()
	p.queue = append(p.queue, f)
	first := len(p.queue) == 1
	p.mu.Unlock()
	if first {
		p.wake()
	}
}

func (p *peer) wake() {
	select {
	case p.ready <- struct{}{}:
	default:
	}
}

// dequeue returns the follower whose turn it is, or nil.
func (p *peer) dequeue() *follower {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		return nil
	}
	f := p.queue[0]
	p.queue[0] = nil
	p.queue = p.queue[1:]
	return f
}

func (p *peer) runSender() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.ready:
		}
		if b := p.nextBatch(); len(b.Offers) > 0 {
			if !p.exchange(b, p.callAppend) {
				for _, f := range b.followers {
					f.unanswered()
				}
			}
			p.inFlight.Add(-1)
		}
	}
}

// nextBatch takes offers from the followers in turn. A batch that is not empty counts as in flight.
func (p *peer) nextBatch() *batch {
	p.building.Lock()
	defer p.building.Unlock()
	b := new(batch)
	for f := p.dequeue(); f != nil; f = p.dequeue() {
		f.fill(b)
		if b.full() {
			p.wake()
			break
		}
	}
	if len(b.Offers) > 0 {
		b.Serial = p.service.serial.Add(1)
		if p.inFlight.Add(1) > 1 {
			b.After = p.lastSerial
		}
		p.lastSerial = b.Serial
	}
	return b
}

func (p *peer) callAppend(addr string, b *batch) (*answerBatch, error) {
	if p.local() {
		return p.service.takeBatch(p.ctx, &b.offerBatch, b.records)
	}
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
	defer cancel()
	var parts [][]byte
	b.Sizes, parts = joinRecords(b.records)
	answers, _, err := appendMethod.Call(ctx, p.service.options.Peers, addr, &b.offerBatch, parts...)
	return answers, err
}

func (p *peer) callHeartbeat(addr string, b *batch) (answers *answerBatch, err error) {
	if p.local() {
		answers, _, err = p.service.handleHeartbeat(p.ctx, creds.Identity{}, &b.offerBatch, nil)
		return answers, err
	}
	ctx, cancel := context.WithTimeout(p.ctx, clock.LeaseTerm)
	defer cancel()
	answers, _, err = heartbeatMethod.Call(ctx, p.service.options.Peers, addr, &b.offerBatch)
	return answers, err
}

// exchange sends a batch and passes the answers to its followers. It reports whether there were any.
func (p *peer) exchange(b *batch, call func(addr string, b *batch) (*answerBatch, error)) bool {
	s := p.service
	var answers *answerBatch
	sentAt := s.clock.Now()
	envelope, addr, err := s.address(p.volume)
	if err == nil {
		b.Envelope = envelope
		answers, err = call(addr, b)
	}
	if err == nil && len(answers.Answers) != len(b.Offers) {
		err = wire.Errorf(wire.Invalid, "%d offers got %d answers", len(b.Offers), len(answers.Answers))
	}
	if err != nil {
		if wire.Is(err, wire.Invalid) || wire.Is(err, wire.Denied) {
			s.options.Log.Error("a journal replica rejects this node's messages", "addr", addr, "error", err)
		}
		return false
	}
	p.room.Store(&answers.Room)
	p.unansweredSince.Store(0)
	p.silent.Store(false)
	p.missedBeats.Store(0)
	for i, f := range b.followers {
		f.answered(&b.Offers[i], answers.Answers[i], sentAt)
	}
	s.admission.reconsider()
	s.sawEpoch(answers.Epoch, addr)
	return true
}
