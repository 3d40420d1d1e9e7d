package shard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/ident"
)

const (
	tierEvery = time.Second

	// settleFor keeps a flush away from chunks that are probably still being written, which it would write twice.
	settleFor = 5 * time.Second

	// Above somePressure a shard flushes what is worth a PUT; above highPressure, whatever it has.
	somePressure = 0.4
	highPressure = 0.7
	worthPut     = 1 << 20

	// These cap the memory of the overlay, and what a takeover replays.
	maxOverlayBytes    = 2 << 20
	maxReplayedRecords = 20000

	// longestCollectEvery paces compaction, and the deleting of objects on an otherwise idle shard. A shard that flushes
	// more often makes garbage faster, and collects as often.
	longestCollectEvery = 30 * time.Second
)

// tiering is the work of moving a shard's data and state to the bucket.
type tiering struct {
	// turn is held by whoever flushes, checkpoints or compacts, or must be sure that nobody does.
	turn  chan struct{}
	nudge chan struct{}
	// interrupt cuts short whatever holds the turn.
	interrupt atomic.Pointer[context.CancelFunc]
	// leaving counts those who wait for the turn in order to give up the shard. Other work stands back.
	leaving atomic.Int32
	// vacate is the position through which the log is on volumes that the cluster wants to be rid of.
	vacate atomic.Uint64
}

func (t *tiering) wake() {
	select {
	case t.nudge <- struct{}{}:
	default:
	}
}

func (o *owner) wrote(bytes int) {
	o.writtenBytes.Add(uint64(bytes))
	if o.log.Pressure() > somePressure {
		o.tiering.wake()
	}
}

// inTurn runs a job that needs the bucket, unless the shard leaves first.
func (o *owner) inTurn(ctx context.Context, job func(context.Context) error) error {
	select {
	case o.tiering.turn <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-o.ctx.Done():
		return o.refusal()
	}
	defer func() { <-o.tiering.turn }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	o.tiering.interrupt.Store(&cancel)
	if o.tiering.leaving.Load() > 0 || o.stopped.Load() {
		return o.refusal()
	}
	err := job(ctx)
	if err != nil && (o.tiering.leaving.Load() > 0 || o.ctx.Err() != nil) {
		return o.refusal()
	}
	return err
}

// seizeTurn interrupts the work on the bucket and keeps it from starting again, so that a handoff never waits for it.
func (o *owner) seizeTurn(ctx context.Context) (release func(), err error) {
	o.tiering.leaving.Add(1)
	if interrupt := o.tiering.interrupt.Load(); interrupt != nil {
		(*interrupt)()
	}
	select {
	case o.tiering.turn <- struct{}{}:
		return func() { o.tiering.leaving.Add(-1); <-o.tiering.turn }, nil
	case <-ctx.Done():
		o.tiering.leaving.Add(-1)
		return nil, context.Cause(ctx)
	}
}

// due is the work that a shard owes the bucket.
type due struct {
	flushThrough ident.Pos // zero for no flush
	checkpoint   bool
	compact      bool
}

func (o *owner) tierLoop() {
	// Shards that arrived together spread their work out.
	jitter := func(d time.Duration) time.Duration { return d + time.Duration(o.host.Random.Int64N(int64(d))) }
	now, collectEvery := o.host.Clock.Now(), min(longestCollectEvery, o.host.FlushAfter)
	collectAt, sweepAt := now.Add(jitter(collectEvery)), now.Add(jitter(2*collectEvery))
	for timer := time.NewTimer(jitter(tierEvery)); !o.stopped.Load(); timer.Reset(tierEvery) {
		select {
		case <-timer.C:
		case <-o.tiering.nudge:
		case <-o.ctx.Done():
			return
		}
		now = o.host.Clock.Now()
		if sweepAt != 0 && now > sweepAt {
			sweepAt = 0
			if err := o.inTurn(o.ctx, o.sweep); err != nil {
				o.complain("look for stray objects", err)
				sweepAt = now.Add(jitter(collectEvery))
			}
		}
		collect := now > collectAt
		if collect {
			collectAt = now.Add(collectEvery)
		}
		work := o.workDue(now, collect)
		if work == (due{}) {
			continue
		}
		if err := o.inTurn(o.ctx, func(ctx context.Context) error { return o.do(ctx, work) }); err != nil {
			o.complain("write to the bucket", err)
			_ = clock.Sleep(o.ctx, troublePause) // the loop notices the owner's end
			continue
		}
		if work.compact {
			collectAt = now
		}
		o.tiering.wake() // there may be more
	}
}

func (o *owner) workDue(now clock.Instant, collect bool) (work due) {
	pressure, vacate, checkpoint := o.log.Pressure(), ident.Pos(o.tiering.vacate.Load()), o.log.LastCheckpoint()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gone() {
		return due{}
	}
	visible, dirty, age := o.visibleThrough(), o.summary.DirtyBytes, o.dirtyAge()
	if o.summary.Patches > 0 && o.oldestPatch <= visible {
		switch {
		case age >= o.host.FlushAfter, o.oldestPatch <= vacate, pressure > highPressure,
			pressure > somePressure && (dirty >= packBytes || dirty >= worthPut && age > 0 || age >= 2*settleFor):
			work.flushThrough = visible
		case dirty >= packBytes && age >= 2*settleFor:
			work.flushThrough = o.history.olderThan(now, settleFor)
		}
	}
	work.compact = collect && o.summary.Wasteful() && pressure <= somePressure
	untrimmed := o.summary.Patches == 0 && checkpoint.TrimThrough < o.last
	idleFor := o.history.age(now, checkpoint.TrimThrough+1)
	work.checkpoint = work.flushThrough > 0 || work.compact || collect && len(o.emptied) > 0 ||
		o.store.OverlayBytes() > maxOverlayBytes || o.last-checkpoint.Through > maxReplayedRecords ||
		checkpoint.TrimThrough < min(vacate, o.last) && (untrimmed || o.oldestPatch > checkpoint.TrimThrough+1) ||
		untrimmed && (idleFor >= o.host.FlushAfter || pressure > highPressure || pressure > somePressure && idleFor >= 2*settleFor)
	return work
}

func (o *owner) do(ctx context.Context, work due) error {
	if work.flushThrough > 0 {
		if err := o.flush(ctx, work.flushThrough); err != nil {
			return err
		}
	}
	if work.compact {
		if err := o.compact(ctx); err != nil {
			return err
		}
	}
	return o.checkpoint(ctx)
}
