package shard

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/journal"
)

const (
	// pausesAtOnce is how many shards may be paused on their way to one node. More would only make each pause longer.
	pausesAtOnce = 3
	longestTurn  = 50 * time.Millisecond

	// A pack of leastSlotted or more needs one of the flushSlots, and keeps it for up to longestSlot.
	leastSlotted = 256 << 10
	longestSlot  = 30 * time.Second
	// A fraction of a slot rests after each use, for up to longestRest.
	leastSlots        = 0.25
	slotsDoubleEvery  = 1.0 / 25 // of the journal
	slotsDoubleIfLate = 1.0 / 8  // of FlushAfter
	longestRest       = 10 * time.Second
	slotPoll          = 20 * time.Millisecond
	// A drain that is due has dueSlots, which keep a link full, and four times as many until calls are late. More would end
	// no sooner, and leave calls no share of it.
	dueSlots = 4

	// eagerWithin is the time in which a leaver of a prepared shrink flushes its backlog.
	eagerWithin = 30 * time.Second
)

// pace keeps flushes and the work of a resize from crowding out clients' requests, unless that would make a drain miss its notice.
type pace struct {
	timeLeft func() (time.Duration, bool) // as journal.Service.TimeLeft
	pauses   *semaphore.Weighted
	flushed  *rate.Limiter // bytes, to empty volumes that are leaving

	queue flushQueue  // of all other flushes
	eager atomic.Bool // as in flushpolicy.Shard
	slots flushSlots

	flushTurn    chan struct{} // held by the one flush that waits for flushed
	bytesWaiting atomic.Int64  // that the shards which wait to flush have to flush

	// bytesAhead are in the shards that flush ahead of their handoffs, and bytesStored in all packs so far.
	bytesAhead, bytesStored atomic.Int64
}

// newFlushLimiter is a variable so that a test can outrun the pace with little data.
var newFlushLimiter = func() *rate.Limiter { return rate.NewLimiter(rate.Limit(wire.BackgroundRate()), packBytes) }

func newPace(timeLeft func() (time.Duration, bool)) *pace {
	return &pace{
		timeLeft:  timeLeft,
		queue:     flushQueue{asOf: time.Now(), credit: flushCredit},
		slots:     flushSlots{turn: make(chan struct{}, 1)},
		flushTurn: make(chan struct{}, 1),
		pauses:    semaphore.NewWeighted(pausesAtOnce),
		flushed:   newFlushLimiter(),
	}
}

// backlogTime returns the time in which the flushes that wait in the queue should have gone.
func (p *pace) backlogTime(flushAfter time.Duration) time.Duration {
	if p.eager.Load() {
		return min(eagerWithin, flushAfter/2)
	}
	return flushAfter / 2
}

// tooLateFor reports whether a drain is due before work that takes so long would end.
func (p *pace) tooLateFor(work time.Duration) bool {
	left, limited := p.timeLeft()
	return limited && left <= work
}

// flush waits until a shard with so many dirty bytes may flush. It goes ahead once that is urgent, or once all that waits
// could not be flushed at this pace before a drain is due. Only a flush that has waited its turn pays, so one that is given
// up, or goes ahead, leaves no debt for the others.
func (p *pace) flush(ctx context.Context, dirty int64, urgent func() bool) error {
	p.bytesWaiting.Add(dirty)
	defer p.bytesWaiting.Add(-dirty)
	bytes := min(dirty, packBytes)
	for turn := p.flushTurn; !urgent() && !p.tooLateFor(p.timeToFlush(float64(p.bytesWaiting.Load()))); {
		wait := tierEvery
		if turn == nil {
			if p.flushed.AllowN(time.Now(), int(bytes)) {
				break
			}
			wait = min(wait, p.timeToFlush(float64(bytes))+time.Millisecond)
		}
		select {
		case turn <- struct{}{}:
			turn = nil
			defer func() { <-p.flushTurn }()
		case <-time.After(wait):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// timeToFlush returns how long it is until so many bytes have been let through.
func (p *pace) timeToFlush(bytes float64) time.Duration {
	return time.Duration(max(0, bytes-p.flushed.Tokens()) / float64(p.flushed.Limit()) * float64(time.Second))
}

// pause waits until another shard may pause. One that then waits for a slow holder or a dead node loses its turn.
func (p *pace) pause(ctx context.Context) (resumed func(), err error) {
	if err := p.pauses.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { p.pauses.Release(1) })
	overdue := time.AfterFunc(longestTurn, release)
	return func() { overdue.Stop(); release() }, nil
}

// flushSlots keeps flushes from crowding out commits. Each PUT has a connection of its own, and a link is shared by
// connections, so fewer flushes take a smaller share. They lose nothing by that while the link has room.
type flushSlots struct {
	running atomic.Int64
	turn    chan struct{} // held by the flush that is next
}

// flushesAllowed is how many flushes may run on the node as this one begins. A fraction is one flush for that part of the time.
// While calls are late it is leastSlots, and rises steeply from SomePressure on, so that it settles where flushes keep up with
// the writers. It also rises, up to dueSlots, as data outstays FlushAfter. A flush that changes wait for is never held back.
func (o flusher) flushesAllowed() float64 {
	pressure := o.log.Pressure()
	_, due := o.host.pace.timeLeft()
	var least float64
	switch congested := o.host.Journal.Congested(); {
	case !congested && !due || o.changesWait():
		return math.MaxInt32
	case !congested:
		least = 4 * dueSlots
	case due:
		least = dueSlots
	default:
		least = min(dueSlots, leastSlots*math.Exp2(o.lateness()/slotsDoubleIfLate))
	}
	return max(least, leastSlots*math.Exp2((pressure-flushpolicy.SomePressure)/slotsDoubleEvery))
}

// changesWait reports whether the shard's writers are held back until it has flushed.
func (o flusher) changesWait() bool {
	return o.log.Pressure() > flushpolicy.HighPressure || o.overlayTooLarge()
}

// need says how much of the link a flush may take to fetch records from other nodes. It follows flushesAllowed, since
// more flushes at once gain nothing while they share one fetch.
func (o flusher) need() journal.Need {
	switch {
	case o.changesWait():
		return journal.Now
	case o.flushesAllowed() >= dueSlots:
		return journal.Soon
	}
	return journal.CanWait
}

// lateness returns by what part of FlushAfter the shard's oldest data has outstayed that.
func (o flusher) lateness() float64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	age := agesAt{&o.history, o.host.Clock.Now()}.Of(max(o.oldestPatch, o.tiering.spared.Through+1))
	return max(0, float64(age)/float64(o.host.FlushAfter)-1)
}

// take waits until fewer flushes run than allowed says, which it asks again from time to time. A flush that is stuck loses its slot.
func (s *flushSlots) take(ctx context.Context, allowed func() float64) (release func(), _ error) {
	for turn := s.turn; ; {
		// Whoever is not next goes ahead only if more than one slot is free.
		free := max(1, int64(allowed())) - s.running.Load()
		if free > 1 || free > 0 && turn == nil {
			break
		}
		wait := tierEvery
		if turn == nil {
			wait = slotPoll
		}
		select {
		case turn <- struct{}{}:
			turn = nil
			defer func() { <-s.turn }()
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	s.running.Add(1)
	free := sync.OnceFunc(func() { s.running.Add(-1) })
	began, overdue := time.Now(), time.AfterFunc(longestSlot, free)
	return func() {
		if share := allowed(); share < 1 { // Even one connection can take most of a link.
			overdue.Reset(min(time.Duration(float64(time.Since(began))*(1/share-1)), longestRest))
			return
		}
		overdue.Stop()
		free()
	}, nil
}

// Pacing reports whether flushes that a drain needs are waiting, or have just waited, for their turn.
func (h *Host) Pacing() bool {
	return h.pace.bytesWaiting.Load() > 0 || h.pace.flushed.Tokens() < packBytes/2
}
