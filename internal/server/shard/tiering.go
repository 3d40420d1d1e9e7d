package shard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	tierEvery = time.Second

	// A flush may leave out unlinked files for up to spareFor beyond FlushAfter. Most are purged by then.
	spareFor = fsop.KeepOpenFor + 3*purgeEvery

	// longestCollectEvery paces compaction, and the deleting of objects on an otherwise idle shard. A shard that flushes
	// more often makes garbage faster, and collects as often.
	longestCollectEvery = 30 * time.Second

	// drainTimeout is how long a drain may take to copy a small segment, which costs no PUT, before its flush is hurried.
	drainTimeout = 40 * time.Second
)

// tiering is the work of moving a shard's data and state to the bucket.
type tiering struct {
	// flushLock is held by whoever flushes, checkpoints or compacts, or must be sure that nobody does.
	flushLock chan struct{}
	nudge     chan struct{}
	// interrupt cuts short the job that holds the flush lock.
	interrupt atomic.Pointer[context.CancelFunc]
	// vacate is the position through which the log is on volumes that the cluster wants to be rid of.
	vacate atomic.Uint64
	// drainWaitsSince is a clock.Instant while a node that is giving up its volume has one of the shard's closed segments, or zero.
	drainWaitsSince atomic.Int64
	// queued counts those who wait for the flush lock.
	queued atomic.Int32
	// swept is set when the sweep finds a stray, which is forgotten if the shard moves before it collects.
	swept atomic.Bool
	// stranded is as config.Config.Stranded.
	stranded atomic.Bool
	// stuck is set while flushes fail because the shard's metadata cannot be read. trying is set during tryFlushing.
	stuck, trying atomic.Bool
	tried         sync.Once
	// pressing is what the shard last held of a journal that was over HighPressure, or zero.
	pressing atomic.Int64
	// trouble is set while the jobs that hold the flush lock keep failing, and purgeTrouble while purges do.
	trouble, purgeTrouble atomic.Pointer[trouble]
	absent                absentPacks
	// overlayBytes is the store's OverlayBytes. It changes only under the owner's mu.
	overlayBytes atomic.Int64

	// flushAt is how much makes the next flush worth while. It is drawn at random, or shards that are written at the
	// same rate would all flush at once. Only the tiering loop uses it.
	flushAt int64
	// compactAfter is when to look for sparse packs again. Only the tiering loop uses it.
	compactAfter clock.Instant
	// dyingUntil is a while after the packs' dead bytes last grew, or their live ones fell. Only the tiering loop uses these.
	dyingUntil clock.Instant
	live, dead int64

	// The owner's mu guards the rest.
	spared  flushpolicy.Spared
	headers headerSizes
	// retired is how many bytes of the journals only the next checkpoint keeps from being freed, since they have been flushed.
	retired int64
	// keepers counts those who keep objects from being deleted.
	keepers int
	// unneeded lists the objects that a committed checkpoint does without, until they are deleted.
	unneeded []chunk.Object
}

// headerSizes averages the headers that this owner has logged since about the last trim.
type headerSizes struct{ records, bytes int64 }

func (h *headerSizes) add(bytes int) { h.records, h.bytes = h.records+1, h.bytes+int64(bytes) }

// mean forgets all but so many records.
func (h *headerSizes) mean(untrimmed int64) int64 {
	mean := h.bytes / max(1, h.records)
	if h.records > untrimmed {
		h.records, h.bytes = untrimmed, mean*untrimmed
	}
	return mean
}

// census describes the shards that a node serves.
type census struct {
	shards   int64
	heaviest int64 // It is the greatest tiering.pressing among them.
}

func (h *Host) census() (c census) {
	for i := range h.config.Load().Shards {
		if o := h.serving[i].Load(); o != nil {
			c.shards++
			c.heaviest = max(c.heaviest, o.tiering.pressing.Load())
		}
	}
	return c
}

func (t *tiering) wake() {
	select {
	case t.nudge <- struct{}{}:
	default:
	}
}

// wrote counts a client's written bytes, and wakes the tiering loop if the journal is filling.
func (o *owner) wrote(bytes int) {
	o.writtenBytes.Add(uint64(bytes))
	o.host.pace.queue.written.Add(int64(bytes))
	o.tiering.tried.Do(o.tryFlushing)
	if o.log.Pressure() > flushpolicy.SomePressure {
		o.tiering.wake()
	}
}

// within returns a random time below d, to spread out the work of shards that arrived together. The time may be zero, or a
// shard that keeps moving would never collect.
func (o *owner) within(d time.Duration) time.Duration {
	return time.Duration(o.host.Random.Int64N(int64(d)))
}

func (o *owner) collectEvery() time.Duration { return min(longestCollectEvery, o.host.FlushAfter) }

// tierLoop flushes, compacts and checkpoints as the flush policy asks, until the owner stops.
func (o *owner) tierLoop() {
	now, collectEvery := o.host.Clock.Now(), o.collectEvery()
	collectAt := now.Add(o.within(collectEvery))
	for timer := time.NewTimer(tierEvery + o.within(tierEvery)); !o.life.hasStopped(); timer.Reset(tierEvery) {
		select {
		case <-timer.C:
		case <-o.tiering.nudge:
		case <-o.ctx.Done():
			return
		}
		now = o.host.Clock.Now()
		collect := o.tiering.swept.Swap(false) || now > collectAt
		if collect {
			collectAt = now.Add(collectEvery)
		}
		if o.tiering.flushAt == 0 {
			o.tiering.flushAt = fullPack.Value()/4 + o.host.Random.Int64N(fullPack.Value())
		}
		work := o.workDue(now, collect)
		if work.Paced > 0 && o.host.pace.queue.await(o.ctx, func() turnRequest {
			work = o.workDue(o.host.Clock.Now(), collect)
			return turnRequest{min(work.Paced, packsPerRound*packBytes), o.host.pace.backlogTime(o.host.FlushAfter), o.log.Pressure()}
		}) != nil {
			return
		}
		if work.FlushThrough > 0 {
			o.tiering.flushAt = 0
		}
		if !work.Checkpoint && !work.Compact {
			continue
		}
		urgent := func() bool { return o.log.Pressure() > flushpolicy.HighPressure || o.overlayFull() }
		if work.Unhurried > 0 && o.host.pace.flush(o.ctx, work.Unhurried, urgent) != nil {
			return
		}
		if work.Compact {
			collectAt = now
		}
		ctx := tier.Pressed(o.ctx, func() bool { return o.log.Pressure() > flushpolicy.SomePressure || o.overlayFull() })
		if work.Paced > 0 {
			ctx = withTurn(ctx)
		}
		if !work.Compact { // A compaction never yields, because it holds the memory of a pack.
			ctx = tier.Yielding(ctx, o.mayYield)
		}
		if err := o.withFlushLock(ctx, func(f flusher, ctx context.Context) error { return f.do(ctx, work) }); errors.Is(err, errCrowded) || errors.Is(err, errPressed) {
			continue
		} else if err != nil {
			o.logFailure("write to the bucket", err)
			_ = clock.Sleep(o.ctx, troublePause) // The loop notices the owner's end.
			continue
		}
		o.tiering.wake() // There may be more work.
	}
}

// mayYield reports whether the shard's PUTs would free little room, and nobody waits for them. A crash has every shard
// flush at once, and in a throttled bucket those would hold up both the writers and a drain.
func (o *owner) mayYield() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	t := &o.tiering
	since := clock.Instant(t.drainWaitsSince.Load())
	drainWaits := since != 0 && (o.host.Clock.Now().Sub(since) > drainTimeout || o.host.pace.tooLateFor(0))
	return o.commits.Summary().DirtyBytes+t.retired+t.headers.bytes < flushpolicy.WorthPut && !drainWaits && t.queued.Load() == 0 && !o.overlayTooLarge()
}

// workDue describes the shard to the flush policy, and returns what that decides.
func (o *owner) workDue(now clock.Instant, collect bool) flushpolicy.Work {
	checkpoint := o.log.LastCheckpoint()
	s := flushpolicy.Shard{
		Trimmed: checkpoint.TrimThrough, Checkpointed: checkpoint.Through, Vacate: ident.Pos(o.tiering.vacate.Load()),
		Pressure: o.log.Pressure(), FlushAt: o.tiering.flushAt, FlushAfter: o.host.FlushAfter, SpareFor: spareFor, Collect: collect,
		Eager: o.host.pace.eager.Load(),
	}
	if s.Pressure > flushpolicy.HighPressure {
		s.Heaviest = o.host.census().heaviest
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.life.gone() {
		return flushpolicy.Work{}
	}
	if o.tiering.stranded.Load() {
		return flushpolicy.Work{Checkpoint: checkpoint.Through < o.commits.Last()}
	}
	s.Ages, s.Visible, s.Last, s.OldestPatch, s.Spared = agesAt{&o.history, now}, o.commits.VisibleThrough(), o.commits.Last(), o.oldestPatch, o.tiering.spared
	summary := o.commits.Summary()
	live, dead := summary.LiveBytes, summary.PackedBytes-summary.LiveBytes
	if live < o.tiering.live || dead > o.tiering.dead {
		o.tiering.dyingUntil = now.Add(o.host.FlushAfter / 2)
	}
	o.tiering.live, o.tiering.dead = live, dead
	s.Patches, s.DirtyBytes, s.Wasteful = summary.Patches, summary.DirtyBytes, summary.Wasteful() && now >= o.tiering.compactAfter
	s.RecordBytes = max(recordOverhead, o.tiering.headers.mean(int64(s.Last-s.Trimmed)))
	if s.Stuck = o.tiering.stuck.Load(); s.Stuck || o.tiering.trouble.Load() != nil { // A failing flush is tried until it works.
		s.FlushAfter = 0
	}
	if s.Patches > 0 && summary.Marked > s.OldestPatch {
		s.Snapshots = o.host.config.Load().Snapshots.CountRecent(s.Ages.Of(max(s.OldestPatch, s.Spared.Through)), o.host.Clock.Wall())
	}
	s.Emptied, s.OverlayTooLarge = len(o.emptied) > 0, o.overlayTooLarge()
	work := flushpolicy.Decide(&s)
	o.tiering.pressing.Store(work.Pressing)
	return work
}

// do carries out the work that the flush policy has decided on.
func (o flusher) do(ctx context.Context, work flushpolicy.Work) error {
	if work.FlushThrough > 0 {
		if err := o.flush(ctx, work.FlushThrough, work.SpareAfter); unreadable(err) && o.overlayTooLarge() {
			return cmp.Or(o.checkpoint(ctx), err)
		} else if err != nil {
			return err
		}
	}
	var err error
	if work.Compact {
		err = o.compactUnlessPressed(ctx)
	}
	if err == nil || work.Checkpoint {
		err = cmp.Or(o.checkpoint(ctx), err)
	}
	return err
}
