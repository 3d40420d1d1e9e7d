package journal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

var errStopped = wire.Errorf(wire.NotOwner, "the shard's log has been stopped")

// Log writes one segment of a shard's log. Once it has ended, its methods fail with wire.NotOwner.
type Log struct {
	service   *Service
	id        config.SegmentID
	from      ident.Pos     // as in mark
	earlier   []config.Link // as in mark
	mustSkip  bool          // set before the start record
	skips     []ident.Pos   // as in mark; set before the start record
	followers []*follower
	done      chan struct{}
	blockedIn [lanes]uint64 // the last scan to hold one of its changes back; guarded by admission.mu

	// These change under mu, and are read without it.
	committed  atomic.Uint64
	leaseUntil atomic.Int64
	visible    atomic.Uint64 // as in Overlap; it needs no lock
	// closedFill is the fill of the fullest volume that holds a closed segment, as float bits.
	closedFill atomic.Uint64

	mu       sync.Mutex // guards the rest, and the followers
	tail     window
	assigned ident.Pos // passes the tail only for records that came too late, and will never commit
	latest   *mark     // nil before the start record
	// committedMark numbers the last mark to have committed while it was the latest, and checkpoint is its.
	committedMark uint64
	checkpoint    config.Checkpoint
	waiters       []*waiter
	reports       []dueReport // of records that are not committed
	stalledBeats  int         // as counted by countStall
	lost          ident.Pos   // as in mark
	renewals      lastRenewals
	untold        untold
	stopping      bool
	stopAt        ident.Pos
	err           error // why it has ended

	renewConsentAt clock.Instant
}

type waiter struct {
	until progress
	wake  func() // never blocks, and is called with no lock held
}

func wakeAll(waiters []*waiter) {
	for _, w := range waiters {
		w.wake()
	}
}

// open makes the Log of a segment. A boot writes each segment once, or its replicas could hold two histories.
func (s *Service) open(id config.SegmentID, from ident.Pos, earlier []config.Link) (*Log, error) {
	l := &Log{service: s, id: id, from: from, earlier: earlier, done: make(chan struct{}), assigned: from}
	l.tail.dropped = from
	l.committed.Store(uint64(from))

	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.view.Load()
	if err := s.checkOwn(v, id); err != nil {
		return nil, err
	}
	if s.ctx.Err() != nil {
		return nil, errClosed
	}
	if s.written[id.Shard] >= id.Epoch {
		return nil, wire.Errorf(wire.NotOwner, "this node has already written shard %d at epoch %d", id.Shard, s.written[id.Shard])
	}
	s.written[id.Shard] = id.Epoch
	for _, declared := range v.Segment(id).Replicas {
		// A remote replica has further to go, so it is sent to first.
		at := 0
		if declared.Volume == s.volume.ID() {
			at = len(l.followers)
		}
		f := &follower{log: l, peer: s.peer(declared.Volume), sent: progress{Pos: from}, acked: progress{Pos: from}}
		l.followers = slices.Insert(l.followers, at, f)
	}
	s.logs[l] = struct{}{}
	return l, nil
}

// Append gives a record the next position and begins to replicate it. It never blocks, and keeps both slices.
// A header over volume.MaxHeader or a payload over volume.MaxPayload ends the log.
func (l *Log) Append(header, payload []byte) ident.Pos {
	defer l.Send()
	return l.Stage(header, payload)
}

// Send replicates what has been staged. It never waits, but may write to sockets.
func (l *Log) Send() {
	for _, f := range l.followers {
		f.peer.sendOrWake()
	}
}

// Stage is the part of Append that gives the position, for a caller that holds a lock. Send must follow.
func (l *Log) Stage(header, payload []byte) ident.Pos {
	record := volume.Record{Header: header, Payload: payload}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.assigned++
	if len(header) > volume.MaxHeader || len(payload) > volume.MaxPayload {
		l.end(wire.Errorf(wire.NotOwner, "shard %d was given a record too large for the journal: %d bytes of header and %d of payload",
			l.id.Shard, len(header), len(payload)))
	}
	if l.err != nil || l.stopping {
		return l.assigned
	}
	l.tail.add(record, l.service.clock.Now())
	l.service.keptBytes.Add(record.Size())
	for _, f := range l.followers {
		f.account()
		f.enqueue()
	}
	return l.assigned
}

// Wait returns nil once pos is committed, and an error if the log ends first.
func (l *Log) Wait(ctx context.Context, pos ident.Pos) error {
	if pos <= l.Committed() {
		return nil
	}
	return l.await(ctx, progress{Pos: pos})
}

// Then calls fn once Wait for pos would return at once. fn usually runs on the goroutine that learns of the commit, and
// must not block.
func (l *Log) Then(pos ident.Pos, fn func()) {
	if !l.watch(&waiter{progress{Pos: pos}, fn}) {
		fn()
	}
}

// watch adds a waiter, unless its wait is over.
func (l *Log) watch(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reached(w.until) || l.err != nil {
		return false
	}
	l.waiters = append(l.waiters, w)
	return true
}

func (l *Log) reached(p progress) bool { return p.Pos <= l.Committed() && p.Mark <= l.committedMark }

func (l *Log) await(ctx context.Context, until progress) error {
	woken := make(chan struct{})
	if w := (&waiter{until, func() { close(woken) }}); l.watch(w) {
		select {
		case <-woken:
		case <-ctx.Done():
			l.mu.Lock()
			defer l.mu.Unlock()
			l.waiters = slices.DeleteFunc(l.waiters, func(other *waiter) bool { return other == w })
			return context.Cause(ctx)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reached(until) {
		return nil
	}
	return l.err
}

// Checkpoint commits a checkpoint, after which the replicas trim. Neither of its positions may go back.
func (l *Log) Checkpoint(ctx context.Context, c config.Checkpoint) error {
	if c.TrimThrough > c.Through || c.Through > l.Last() {
		return fmt.Errorf("shard %d cannot checkpoint through %d and trim through %d: its log ends at %d",
			l.id.Shard, c.Through, c.TrimThrough, l.Last())
	}
	if err := l.Wait(ctx, c.Through); err != nil {
		return err
	}
	number, err := l.issueMark(c.Through, c)
	if err != nil {
		return err
	}
	return l.await(ctx, progress{Mark: number})
}

// issueMark begins to replicate the start record, or a checkpoint, to be taken once a replica has the records through at.
func (l *Log) issueMark(at ident.Pos, c config.Checkpoint) (number uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return 0, l.err
	}
	if l.stopping {
		return 0, errStopped
	}
	next := &mark{Number: 1, From: l.from, Earlier: untrimmed(l.earlier, c), At: at, Checkpoint: c, MustSkip: l.mustSkip, Skips: l.skips, Lost: l.lost}
	if last := l.latest; last != nil {
		if c.Through < last.Checkpoint.Through || c.TrimThrough < last.Checkpoint.TrimThrough {
			return 0, fmt.Errorf("shard %d cannot checkpoint through %d and trim through %d: it has reached %d and %d",
				l.id.Shard, c.Through, c.TrimThrough, last.Checkpoint.Through, last.Checkpoint.TrimThrough)
		}
		next.Number, next.At, next.Consent = last.Number+1, max(at, last.At), last.Consent
	}
	l.replicate(next)
	return next.Number, nil
}

// replicate makes a mark the latest. The caller holds mu.
func (l *Log) replicate(next *mark) {
	l.latest = next
	for _, f := range l.followers {
		f.schedule()
	}
}

// untrimmed returns the links whose segments the checkpoint still needs.
func untrimmed(links []config.Link, c config.Checkpoint) []config.Link {
	return slices.DeleteFunc(slices.Clone(links), func(link config.Link) bool { return link.End <= c.TrimThrough })
}

// extended adds a segment that begins after from to a log's links, unless it has no records.
func extended(links []config.Link, from ident.Pos, last config.Link) []config.Link {
	if last.End <= from {
		return links
	}
	return append(slices.Clone(links), last)
}

// Stop commits what is in flight and ends the log. Records appended after it is called never commit. Once it has
// succeeded, the dormant successor never starts. It may be repeated.
func (l *Log) Stop(ctx context.Context) (Tail, error) {
	l.mu.Lock()
	if !l.stopping {
		l.stopping, l.stopAt = true, l.assigned
	}
	err := l.withdrawConsent()
	all := progress{l.stopAt, l.latest.Number}
	l.mu.Unlock()
	if err == nil {
		err = l.await(ctx, all)
	}
	if err != nil {
		return Tail{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.announceEnd(all)
	}
	if l.end(errStopped); l.lost != 0 { // only a takeover finds the mark that says so
		return Tail{}, l.err
	}
	skips := l.allSkips(all.Pos)
	links := extended(l.earlier, l.from, config.Link{Epoch: l.id.Epoch, End: all.Pos})
	if l.mustSkip && RuleSkipUnvouched.Kept() {
		links, all.Pos = append(slices.Clone(links), skipAfter(all.Pos)), skipAfter(all.Pos).End
	}
	return Tail{Segment: l.id, End: all.Pos, Needed: untrimmed(links, l.checkpoint), Checkpoint: l.checkpoint, Skips: skips, Silences: l.renewals.describe(l.service.clock.Now())}, nil
}

// Close ends the log. Records in flight may or may not be found by a takeover.
func (l *Log) Close() { l.fail(errClosed) }

func (l *Log) fail(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end(cause)
}

// end is final. The caller holds mu.
func (l *Log) end(cause error) {
	if l.err != nil {
		return
	}
	l.err = cause
	leasedUntil := clock.Instant(l.leaseUntil.Swap(0))
	close(l.done)
	go wakeAll(l.waiters)
	l.waiters = nil
	s := l.service
	s.mu.Lock()
	l.handOver(leasedUntil)
	delete(s.logs, l)
	s.mu.Unlock()
	s.keptBytes.Add(-l.tail.dropThrough(l.tail.last()))
	for _, f := range l.followers {
		f.account()
	}
}

// Done is closed once the log is fenced, stopped or closed.
func (l *Log) Done() <-chan struct{} { return l.done }

// Err says why the log has ended, or is nil.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// Last returns the position that Append last gave, or before that, where the log ended when this owner began.
func (l *Log) Last() ident.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.assigned
}

// Committed returns the last position that is synced in two zones.
func (l *Log) Committed() ident.Pos { return ident.Pos(l.committed.Load()) }

// LastCheckpoint returns the last committed checkpoint.
func (l *Log) LastCheckpoint() config.Checkpoint {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.checkpoint
}

// LeaseUntil returns the instant before which no other owner can serve, or zero once the log has ended.
func (l *Log) LeaseUntil() clock.Instant { return clock.Instant(l.leaseUntil.Load()) }

// Pressure returns how full the fullest volume that holds the log is, from 0 to 1. Admit slows from one half and blocks
// at 1. Every shard with records on a volume sees the same figure, however few they are.
func (l *Log) Pressure() float64 {
	fill := math.Float64frombits(l.closedFill.Load())
	for _, f := range l.followers {
		fill = max(fill, f.peer.fill())
	}
	return fill
}

// Report returns what the planner should pass to Config.ApplyShardReport.
func (l *Log) Report() config.ShardReport {
	return config.ShardReport{Shard: l.id.Shard, Epoch: l.id.Epoch, Needed: untrimmed(l.earlier, l.LastCheckpoint())}
}
