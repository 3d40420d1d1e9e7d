package journal

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (

	// A follower that is not getting on is retried after a pause that doubles, up to shortPause if the cause is likely
	// to pass at any moment.
	firstPause = time.Millisecond
	shortPause = 16 * time.Millisecond
	longPause  = 250 * time.Millisecond
)

// A log keeps committed records for a replica that lags: up to maxKept bytes, or minKept once the node's logs together
// keep maxKeptByNode.
var (
	minKept       = limit.Declare[int64]("bytes kept for a replica when the node keeps many", 2<<20, 1<<10)
	maxKept       = limit.Declare[int64]("bytes kept for a replica", 32<<20, 8<<10)
	maxKeptByNode = limit.Declare[int64]("bytes that a node keeps for replicas", 128<<20, 16<<10)
)

// follower is what an owner knows of one replica of its segment. Its methods need the log's mu, unless they say so.
type follower struct {
	log  *Log
	peer *peer

	sent, acked  progress
	sentTrim     ident.Pos
	reported     ident.Pos // the last record for which it may have given a report
	sentEnough   bool
	toldRenewals uint64
	lease        clock.Instant
	refused      atomic.Bool // admission reads it without the lock
	owed         laneBytes   // its part of peer.owed
	// A replica is stuck while it answers, but cannot take this log's records. What it owes then counts in stuckBytes, and
	// not in the peer's backlog, where it would hold back other logs. Admission reads stuckBytes without the lock.
	stuck      bool
	stuckBytes [lanes]atomic.Int64

	scheduled [routes]bool // it is in the route's queue
	inFlight  [routes]int  // batches that have its records
	paused    bool
	pause     time.Duration
}

// behind reports whether the owner has forgotten the next record that the replica needs.
func (f *follower) behind() bool { return f.sent.Pos < f.log.tail.dropped }

func (f *follower) markDue() bool {
	latest := f.log.latest
	return latest != nil && f.sent.Mark < latest.Number && f.sent.Pos >= latest.At
}

// schedule has whatever the follower has to send sent.
func (f *follower) schedule() {
	if f.enqueue() {
		f.peer.wake()
	}
}

// enqueue reports whether the follower has something to send, and has only now been queued at its peer.
func (f *follower) enqueue() bool {
	l := f.log
	route := f.route()
	if f.scheduled[route] || f.paused || f.refused.Load() || l.err != nil {
		return false
	}
	if f.sent.Pos < l.tail.last() || f.markDue() || f.sentTrim < l.checkpoint.TrimThrough || !f.sentEnough && f.log.enough() != nil {
		f.scheduled[route] = true
		f.peer.routes[route].enqueue(f)
	}
	return f.scheduled[route]
}

// standing returns an offer with nothing new in it.
func (f *follower) standing() offer {
	l := f.log
	return f.addRenewals(offer{
		Segment: l.id, From: l.from, Trim: l.checkpoint.TrimThrough, Committed: l.Committed(),
		Lease: l.latest != nil, Behind: f.behind(), Enough: l.enough(), Visible: ident.Pos(l.visible.Load()),
	})
}

// fill adds the follower's next offer to a batch. It takes the log's mu.
func (f *follower) fill(b *batch) {
	l := f.log
	l.mu.Lock()
	defer l.mu.Unlock()
	route := f.route()
	f.scheduled[b.route] = false
	if f.paused || f.refused.Load() || l.err != nil {
		return
	}
	if route != b.route {
		f.schedule()
		return
	}
	o := f.standing()
	b.follows = b.follows || f.sent.Pos > f.acked.Pos
	o.First, f.sentTrim, f.sentEnough = f.sent.Pos+1, o.Trim, o.Enough != nil
	for before := b.bytes; !maxOfferBytes.Reached(b.bytes-before) && !b.full(); {
		record, ok := l.tail.at(f.sent.Pos + 1)
		if !ok {
			break
		}
		b.records, b.bytes = append(b.records, record), b.bytes+record.Size()
		f.sent.Pos++
		o.Count++
	}
	if o.Count > 0 {
		f.inFlight[b.route]++
	}
	f.addReports(&o)
	if f.markDue() {
		o.Mark, f.sent.Mark = l.latest, l.latest.Number
		b.bytes += int64(o.Mark.Msgsize())
	}
	b.add(f, o)
	if o.Behind {
		f.retryAfterPause(shortPause)
	}
	f.enqueue()
}

// retryAfterPause sends again all that the replica has not acknowledged.
func (f *follower) retryAfterPause(longest time.Duration) {
	f.sent = f.acked
	if f.paused {
		return
	}
	f.paused, f.pause = true, retry.Double(f.pause, firstPause, longest)
	time.AfterFunc(f.pause, func() {
		f.log.mu.Lock()
		defer f.log.mu.Unlock()
		f.paused = false
		f.schedule()
	})
}

// landed ends an offer's flight.
func (f *follower) landed(b *batch, o *offer) {
	if o.Count > 0 {
		f.inFlight[b.route]--
	}
}

// unanswered notes that an offer may not have arrived. It takes the log's mu.
func (f *follower) unanswered(b *batch, o *offer) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	f.landed(b, o)
	if f.log.err == nil {
		f.retryAfterPause(longPause)
	}
}

// answered acts on the answer to an offer. It takes the log's mu, and returns the waiters to wake.
func (f *follower) answered(b *batch, o *offer, a answer, now clock.Instant) []*waiter {
	l := f.log
	l.mu.Lock()
	defer l.mu.Unlock()
	f.landed(b, o)
	if l.err != nil || f.refused.Load() {
		return nil
	}
	if b.Serial != 0 { // A heartbeat offers nothing that could be refused.
		f.stuck = a.Verdict != taken || o.Behind
	}
	switch a.Verdict {
	case taken, notTaken:
		if a.Synced.Pos > f.acked.Pos || a.Synced.Mark > f.acked.Mark {
			f.pause = 0
		}
		if a.Synced.Pos > f.acked.Pos {
			f.peer.backlog.acknowledged(l.tail.after(f.acked.Pos).minus(l.tail.after(a.Synced.Pos)), now)
		}
		f.acked = progress{max(f.acked.Pos, min(a.Synced.Pos, l.tail.last())), max(f.acked.Mark, a.Synced.Mark)}
		f.sent = progress{max(f.sent.Pos, f.acked.Pos), max(f.sent.Mark, f.acked.Mark)}
		f.noteTold(o)
		if o.Lease {
			f.lease = max(f.lease, b.sentAt.Add(clock.LeaseTerm-clock.DriftMargin))
		}
		if a.Verdict == notTaken {
			f.retryAfterPause(longPause)
		}
	case undeclared:
		f.retryAfterPause(shortPause)
	default:
		f.refused.Store(true)
	}
	if before := l.Committed(); f.acked.Pos > before && l.syncedInTwoZones() > before {
		f.noteCommit(before+1, now)
	}
	return l.advance()
}

// account keeps peer.owed and the backlog up to date. A replica that is fetching from the others owes only what is not committed.
func (f *follower) account() {
	l, owed := f.log, laneBytes{}
	switch {
	case f.refused.Load():
	case f.acked.Pos < l.tail.dropped:
		owed = l.tail.after(l.Committed())
	default:
		owed = l.tail.after(f.acked.Pos)
	}
	if owed.sum() == 0 && f.owed.sum() == 0 {
		return
	}
	for lane, more := range owed.minus(f.owed) {
		var stuck int64
		if f.stuck {
			stuck = owed[lane]
		}
		f.peer.backlog.add(lane, more-stuck+f.stuckBytes[lane].Swap(stuck), l.service.clock)
	}
	f.peer.owed.Add(owed.sum() - f.owed.sum())
	f.owed = owed
}

// inTwoZones returns the greatest value that two replicas have reached. Each of a segment's is in a zone of its own.
func inTwoZones[R any, V cmp.Ordered](replicas []R, value func(R) V) (second V) {
	var first V
	for _, r := range replicas {
		v := value(r)
		first, second = max(first, v), max(second, min(first, v))
	}
	return second
}

func (l *Log) syncedInTwoZones() ident.Pos {
	return inTwoZones(l.followers, func(f *follower) ident.Pos { return f.acked.Pos })
}

// advance draws the conclusions from what the followers have answered, and returns the waiters to wake.
// The caller holds mu.
func (l *Log) advance() (reached []*waiter) {
	l.committed.Store(uint64(l.syncedInTwoZones()))
	l.leaseUntil.Store(int64(inTwoZones(l.followers, func(f *follower) clock.Instant { return f.lease })))
	if l.latest != nil && inTwoZones(l.followers, func(f *follower) uint64 { return f.acked.Mark }) == l.latest.Number {
		l.committedMark, l.checkpoint = l.latest.Number, l.latest.Checkpoint
	}
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		if !l.reached(w.until) {
			return false
		}
		reached = append(reached, w)
		return true
	})
	l.forget()
	l.forgetReports()

	willing := 0
	for _, f := range l.followers {
		f.account()
		f.schedule()
		if !f.refused.Load() {
			willing++
		}
	}
	if willing < config.CommitZones {
		l.end(wire.Errorf(wire.NotOwner, "shard %d is fenced at epoch %d: its replicas are sealed or have restarted", l.id.Shard, l.id.Epoch))
	}
	return reached
}

// forget drops the committed records that every answering replica has, and those over the bound on memory.
func (l *Log) forget() {
	committed := l.Committed()
	through := committed
	for _, f := range l.followers {
		if !f.refused.Load() && !f.peer.silent.Load() {
			through = min(through, max(f.acked.Pos, l.tail.dropped))
		}
	}
	allowed := maxKept
	if maxKeptByNode.Exceeded(l.service.keptBytes.Load()) {
		allowed = minKept
	}
	for allowed.Exceeded(l.tail.bytesAfter(through) - l.tail.bytesAfter(committed)) {
		through++
	}
	if freed := l.tail.dropThrough(through); freed > 0 {
		l.service.keptBytes.Add(-freed)
	}
}

// batch is offers on their way to one peer.
type batch struct {
	offerBatch
	followers []*follower // one for each offer
	records   []volume.Record
	bytes     int64
	route     int
	follows   bool // one of its logs has earlier records in flight
	addr      string
	sentAt    clock.Instant
}

func (b *batch) add(f *follower, o offer) {
	b.followers, b.Offers = append(b.followers, f), append(b.Offers, o)
}

// full reports whether the batch has reached a bound. Its last record may take it past maxBatchBytes.
func (b *batch) full() bool {
	return maxBatchBytes.Reached(b.bytes) || maxBatchRecords.Reached(max(len(b.records), len(b.Offers)))
}
