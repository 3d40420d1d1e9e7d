package shard

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/limit"
)

const (
	tierEvery = time.Second

	// settleFor keeps a flush away from chunks that are probably still being written, which it would write twice.
	settleFor = 5 * time.Second

	// Each flush costs two PUTs however little it holds, so a filling journal is emptied in large pieces. Above
	// somePressure a shard flushes if it has bigFlush. Above highPressure the node's heaviest shards flush, if they have
	// worthPut or have waited a while. Above fullPressure they hardly wait.
	somePressure = 0.4
	highPressure = 0.65
	fullPressure = 0.9
	bigFlush     = 8 << 20
	worthPut     = 1 << 20

	// Below sparePressure a flush leaves out unlinked files for up to spareFor beyond FlushAfter. Most are purged by then.
	sparePressure = 0.3
	spareFor      = fsop.KeepOpenFor + 3*purgeEvery

	// longestCollectEvery paces compaction, and the deleting of objects on an otherwise idle shard. A shard that flushes
	// more often makes garbage faster, and collects as often.
	longestCollectEvery = 30 * time.Second
)

var (
	// manyPatches are flushed however small they are, since a read walks all those of its chunk.
	manyPatches = limit.Declare[int64]("patches of a shard", 8192, 8)
	// maxReplayedRecords caps what a takeover replays.
	maxReplayedRecords = limit.Declare[ident.Pos]("records between checkpoints", 20000, 32)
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
	// swept is set when the sweep finds a stray, which is forgotten if the shard moves before it collects.
	swept atomic.Bool
	// stranded is as config.Config.Stranded.
	stranded atomic.Bool
	// pressing is what the shard last held of a journal that was over highPressure, or zero.
	pressing atomic.Int64
	// overlayBytes is the store's OverlayBytes. It changes only under the owner's mu.
	overlayBytes atomic.Int64

	// flushAt is how much makes the next flush worth while. It is drawn at random, or shards that are written at the
	// same rate would all flush at once. Only the tiering loop uses it.
	flushAt int64

	// The owner's mu guards the rest.
	spared spared
	// audits counts those that are running. No object is deleted meanwhile.
	audits int
}

// spared describes the patches that the last flush left to unlinked files. It is zero if there were none.
type spared struct {
	through ident.Pos // no other patch is left up to here
	bytes   int64
}

// census describes the shards that a node serves.
type census struct {
	shards, overlayBytes int64
	heaviest             int64 // the most that any of them is pressing
}

func (h *Host) census() (c census) {
	for i := range h.config.Load().Shards {
		if o := h.serving[i].Load(); o != nil {
			c.shards++
			c.overlayBytes += o.tiering.overlayBytes.Load()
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

func (o *owner) wrote(bytes int) {
	o.writtenBytes.Add(uint64(bytes))
	if o.log.Pressure() > somePressure {
		o.tiering.wake()
	}
}

// due is the work that a shard owes the bucket.
type due struct {
	flushThrough ident.Pos // zero for no flush
	spareAfter   ident.Pos // unlinked files that have been dirty only since may be left out
	checkpoint   bool      // set with a flush
	compact      bool
	// unhurried is the size of a flush that only a drain waits for. A whole cluster's may be due at once.
	unhurried int64
}

// within spreads out the work of shards that arrived together. It may fall due at once, or one that keeps moving would
// never collect.
func (o *owner) within(d time.Duration) time.Duration {
	return time.Duration(o.host.Random.Int64N(int64(d)))
}

func (o *owner) collectEvery() time.Duration { return min(longestCollectEvery, o.host.FlushAfter) }

func (o *owner) tierLoop() {
	now, collectEvery := o.host.Clock.Now(), o.collectEvery()
	collectAt := now.Add(o.within(collectEvery))
	for timer := time.NewTimer(tierEvery + o.within(tierEvery)); !o.stopped.Load(); timer.Reset(tierEvery) {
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
		if work.flushThrough > 0 {
			o.tiering.flushAt = 0
		}
		if !work.checkpoint && !work.compact {
			continue
		}
		if work.unhurried > 0 && o.host.pace.flush(o.ctx, work.unhurried, func() bool { return o.log.Pressure() > highPressure }) != nil {
			return
		}
		if work.compact {
			collectAt = now
		}
		if err := o.inTurn(o.ctx, func(ctx context.Context) error { return o.do(ctx, work) }); errors.Is(err, errCrowded) {
			continue
		} else if err != nil {
			o.complain("write to the bucket", err)
			_ = clock.Sleep(o.ctx, troublePause) // the loop notices the owner's end
			continue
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
	if o.tiering.stranded.Load() {
		return due{checkpoint: checkpoint.Through < o.last}
	}
	hasPatches := o.summary.Patches > 0
	oldest, dirty, spareAfter := checkpoint.Through+1, o.summary.DirtyBytes, spareNothing
	if hasPatches {
		oldest = min(oldest, o.oldestPatch)
	}
	vacating := hasPatches && o.oldestPatch <= vacate
	if pressure < sparePressure && !vacating {
		oldest, dirty = max(oldest, o.tiering.spared.through+1), dirty-o.tiering.spared.bytes
		spareAfter = o.history.olderThan(now, o.host.FlushAfter+spareFor)
	}
	untrimmed := !hasPatches && checkpoint.TrimThrough < o.last
	if untrimmed {
		oldest = checkpoint.TrimThrough + 1
	}
	age, held := o.history.age(now, oldest), dirty+int64(o.last-checkpoint.TrimThrough)*recordOverhead
	overdue := o.pressed(pressure, held, age) || age >= o.host.FlushAfter

	if visible := o.visibleThrough(); hasPatches && o.oldestPatch <= visible {
		switch work.spareAfter = spareAfter; {
		case vacating && pressure <= highPressure:
			work.flushThrough, work.unhurried = visible, min(dirty, packBytes)
		case overdue || vacating:
			work.flushThrough = visible
		case (dirty >= o.tiering.flushAt || manyPatches.Exceeded(o.summary.Patches)) && age >= 2*settleFor:
			work.flushThrough = o.history.olderThan(now, settleFor)
		}
	}
	work.compact = collect && o.summary.Wasteful() && pressure <= highPressure
	work.checkpoint = work.flushThrough > 0 || collect && len(o.emptied) > 0 || untrimmed && overdue ||
		o.overlayTooLarge() || maxReplayedRecords.Exceeded(o.last-checkpoint.Through) ||
		checkpoint.TrimThrough < min(vacate, o.last) && (untrimmed || o.oldestPatch > checkpoint.TrimThrough+1)
	return work
}

// pressed reports whether it is the turn of a shard that has held so much of a filling journal for so long.
func (o *owner) pressed(pressure float64, held int64, age time.Duration) bool {
	if pressure <= highPressure {
		o.tiering.pressing.Store(0)
		return pressure > somePressure && (held >= packBytes || held >= bigFlush && age > 0)
	}
	o.tiering.pressing.Store(held)
	// Waiting adds weight, since the heaviest shards may be on other volumes than this one's.
	heavy := float64(held)*(1+age.Seconds()) >= float64(min(o.host.census().heaviest, packBytes))/2
	return heavy && (held >= worthPut || age >= 2*settleFor || pressure > fullPressure && age > 0)
}

func (o *owner) do(ctx context.Context, work due) error {
	if work.flushThrough > 0 {
		if err := o.flush(ctx, work.flushThrough, work.spareAfter); err != nil {
			return err
		}
	}
	var err error
	if work.compact {
		err = o.compact(ctx)
	}
	if err == nil || work.checkpoint {
		err = cmp.Or(o.checkpoint(ctx), err)
	}
	return err
}
