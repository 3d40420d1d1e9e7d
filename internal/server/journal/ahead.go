package journal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// An owner passes a large payload on to the replicas while it is still arriving. A replica keeps those pieces in memory,
// where they count for nothing, and the batch with the record then names them in place of its payload. A replica that lacks
// any refuses the batch, which is sent again in full. Each owner has one such payload under way to a replica.

// aheadFor is how long a payload keeps its place if no record follows.
const aheadFor = time.Second

var (
	pieceMethod = wire.Method[piece, wire.Empty]{ID: 530, Name: "journal.Piece", Lane: wire.Wide, Role: creds.Node, Borrows: true, Inline: true}

	errLacksPieces = wire.Errorf(wire.Busy, "the pieces of a payload have not all arrived")
)

// sentAhead is a payload on its way to one peer before its record.
type sentAhead struct {
	number  uint64 // unique in this boot
	payload []byte
	began   clock.Instant
	reached chan int      // has how much has arrived, and is closed at the end
	sent    chan struct{} // is closed once no more pieces will be sent
}

// isFor reports whether this, which may be nil, is the record's payload.
func (a *sentAhead) isFor(r volume.Record) bool {
	return a != nil && len(r.Payload) == len(a.payload) && &r.Payload[0] == &a.payload[0]
}

type arrival []*sentAhead

func (a arrival) Reached(bytes int) {
	for _, ahead := range a {
		select {
		case <-ahead.reached:
		default:
		}
		ahead.reached <- bytes
	}
}

func (a arrival) End() {
	for _, ahead := range a {
		close(ahead.reached)
	}
}

// SendAhead begins to send the replicas a payload that is arriving, and will probably be appended. It passes over those
// that are busy: their links are in use meanwhile anyway.
func (l *Log) SendAhead(payload []byte) wire.Arrival {
	s := l.service
	if len(payload) <= smallBatch || len(payload) > volume.MaxPayload || s.admission.queued.Load() > 0 || s.Congested() ||
		!level.PayloadsAhead.Open(s.view.Load().Level) {
		return nil
	}
	var all arrival
	for _, f := range l.followers {
		p, now := f.peer, s.clock.Now()
		last := p.ahead.Load()
		if heavy, _ := p.inFlight(firstHeavy); p.local() || p.silent.Load() || heavy > 1 || last != nil && now.Sub(last.began) < aheadFor {
			continue
		}
		ahead := &sentAhead{s.serial.Add(1), payload, now, make(chan int, 1), make(chan struct{})}
		if p.ahead.CompareAndSwap(last, ahead) {
			all = append(all, ahead)
			go p.sendPieces(ahead) // It ends with the arrival, which Close must not wait for.
		}
	}
	return all
}

func (p *peer) sendPieces(ahead *sentAhead) {
	defer close(ahead.sent)
	s, offset := p.service, 0
	envelope, addr, err := s.address(p.volume)
	for end := range ahead.reached {
		if err != nil || p.ahead.Load() != ahead {
			return
		}
		next := &piece{Envelope: envelope, Number: ahead.number, Offset: offset}
		pieceMethod.Start(s.options.Peers, addr, next, callTimeout, func(*wire.Empty, error) {}, ahead.payload[offset:end])
		offset = end
	}
}

// leaveOutAhead takes out of a batch the payload that has been sent ahead, if it has that, and returns it once its last
// piece is queued. Only a batch over smallBatch can have one, and that has a goroutine of its own to wait on.
func (p *peer) leaveOutAhead(b *batch) *sentAhead {
	ahead := p.ahead.Load()
	if ahead == nil {
		return nil
	}
	at := slices.IndexFunc(b.records, ahead.isFor)
	if at < 0 {
		return nil
	}
	if b.route != firstHeavy { // It could overtake the pieces.
		return ahead
	}
	<-ahead.sent
	b.Ahead, b.records[at].Payload = &leftOut{Number: ahead.number, Record: at, Bytes: len(ahead.payload)}, nil
	return ahead
}

// assembly is the pieces that a replica has of one payload.
type assembly struct {
	number uint64
	bytes  []byte
}

var assemblies = sync.Pool{New: func() any { return &assembly{bytes: make([]byte, 0, volume.MaxPayload)} }}

// swapAssembly gives its caller sole use of an owner's assembly, which may be nil.
func (s *Service) swapAssembly(e envelope, next *assembly) (last *assembly) {
	s.mu.Lock()
	defer s.mu.Unlock()
	owner := s.sender(e.From)
	last, owner.assembly = owner.assembly, next
	return last
}

func (s *Service) handlePiece(_ context.Context, _ creds.Identity, p *piece, bytes []byte) (*wire.Empty, [][]byte, error) {
	if err := s.receive(p.Envelope); err != nil {
		return nil, nil, err
	}
	a := s.swapAssembly(p.Envelope, nil)
	if p.Offset == 0 {
		if a == nil {
			a = assemblies.Get().(*assembly)
		}
		a.number, a.bytes = p.Number, a.bytes[:0]
	}
	if a == nil || a.number != p.Number || len(a.bytes) != p.Offset || p.Offset+len(bytes) > volume.MaxPayload {
		return nil, nil, errLacksPieces
	}
	a.bytes = append(a.bytes, bytes...)
	s.swapAssembly(p.Envelope, a)
	return nil, nil, nil
}

// putBackAhead gives a batch's record the payload that came ahead. The assembly goes back to its pool after the sync.
func (s *Service) putBackAhead(batch *offerBatch, records []volume.Record) (*assembly, error) {
	a, want := s.swapAssembly(batch.Envelope, nil), batch.Ahead
	if a == nil || a.number != want.Number || len(a.bytes) != want.Bytes || want.Record < 0 || want.Record >= len(records) {
		return nil, errLacksPieces
	}
	records[want.Record].Payload = a.bytes
	return a, nil
}
