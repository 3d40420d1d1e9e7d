package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

var errFenced = errors.New("the log has been sealed")

// owner serves one shard in one segment.
type owner struct {
	host   *Host
	id     ident.Shard
	epoch  ident.Epoch
	logger *slog.Logger

	// ctx ends when the owner must stop for good. Its state is then dropped, whatever was in flight.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	// Set before the owner serves.
	log      *journal.Log
	leases   *lease.Table
	incoming incomingHandoff

	tiering tiering
	gaps    gaps
	entry   levelEntry
	// coldUntil is a clock.Instant: coldFor after the shard last needed metadata from the bucket.
	coldUntil atomic.Int64
	// stopped is set once the owner has given the shard up in good order, by a handoff or a clean stop.
	stopped           atomic.Bool
	successor         atomic.Pointer[string] // address; set before stopped
	ops, writtenBytes atomic.Uint64

	// mu guards all below, and the order of appends to the log.
	mu      sync.Mutex
	closed  bool
	store   *tier.Store // the state after the last record, visible or not
	summary namespace.Summary
	last    ident.Pos
	pending pendingSet
	// paused keeps new records out of the log, and new leases from being granted.
	paused bool
	// lateRead is set while mu is held by a read that has waited too long for a lease.
	lateRead bool
	// woken is closed and replaced when a hold ends, a file lock or a write lease changes, a pause ends, or the overlay is written.
	woken chan struct{}
	// answering has the slots whose change is being worked on. The channel, if anybody waits, is closed at the end.
	answering map[slot]chan struct{}

	transactions transactions
	liveness     clientLiveness
	history      history
	began        watermark.Mark // before this owner's first change
	// emptied lists objects that the state no longer needs, but the last checkpoint may.
	emptied []chunk.Object
	// oldestPatch is at or before the first record that is still to be flushed, while there is one.
	oldestPatch ident.Pos
	outgoing    outgoingHandoff
	copied      copiedAhead
}

func (h *Host) newOwner(id ident.Shard, epoch ident.Epoch) *owner {
	o := &owner{
		host: h, id: id, epoch: epoch, logger: h.Log.With("shard", id, "epoch", epoch),
		pending:   newPendingSet(),
		woken:     make(chan struct{}),
		answering: map[slot]chan struct{}{},
		transactions: transactions{
			holds: namespace.Holds{}, wanted: map[fsop.Key]int{}, claims: map[fsop.Key]clock.Instant{},
			reserved: map[fsop.Key]reservation{},
			intents:  map[namespace.TxID]chan struct{}{}, running: map[namespace.TxID]chan struct{}{},
		},
		liveness: newClientLiveness(),
		tiering:  tiering{flushLock: make(chan struct{}, 1), nudge: make(chan struct{}, 1)},
		history:  history{longest: max(keepAnswersFor, h.FlushAfter+spareFor)},
		outgoing: outgoingHandoff{handoffLock: make(chan struct{}, 1)},
	}
	o.ctx, o.cancel = context.WithCancelCause(h.ctx)
	return o
}

// takeOver rebuilds the state from the last checkpoint and the log, once no earlier owner can serve.
func (o *owner) takeOver(s *assignment) (err error) {
	if o.log, err = o.host.Journal.Takeover(o.ctx, o.id, o.epoch); err != nil {
		return fmt.Errorf("taking over the log: %w", err)
	}
	err = o.readToStart(s, "opening the checkpoint", func() (err error) {
		o.store, err = o.host.Tier.Open(o.ctx, o.id, o.epoch, o.log.LastCheckpoint().Manifest)
		return err
	})
	if err != nil {
		return err
	}
	err = o.log.Replay(o.ctx, func(pos ident.Pos, header []byte) error {
		if err := namespace.Replay(header, o.set); err != nil {
			return fmt.Errorf("replaying position %d: %w", pos, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	o.leases, err = o.host.Grantor.Open(o.id, o.log.LeaseUntil, nil)
	return err
}

// readToStart repeats a read of the bucket until it succeeds. Meanwhile the assignment counts as failed, so that other nodes get
// a try, but the planner waits ever longer between those.
func (o *owner) readToStart(s *assignment, what string, read func() error) error {
	for {
		err := read()
		if err == nil {
			s.balked.Store(nil)
			return nil
		}
		if err = fmt.Errorf("%s: %w", what, err); s.balked.Swap(&err) == nil && o.ctx.Err() == nil {
			o.logger.Warn("cannot take up the shard yet", "error", err)
		}
		if clock.Sleep(o.ctx, troublePause) != nil {
			return err
		}
	}
}

func (o *owner) set(key string, value []byte) {
	if o.copied.changes != nil {
		o.copied.changes[key] = value
	}
	if value == nil {
		o.store.Delete(key)
	} else {
		o.store.Put(key, value)
	}
	o.noteOverlay()
}

// start sets the owner going, once it has its log, state and leases.
func (o *owner) start(s *assignment) error {
	var r resumption
	err := o.readToStart(s, "reading the state", func() (err error) {
		r, err = resume(o.ctx, o.store)
		return err
	})
	if err != nil {
		return err
	}
	now := o.host.Clock.Now()
	o.mu.Lock()
	o.summary, o.oldestPatch, o.last = r.summary, r.oldestPatch, o.log.Last()
	o.history.note(now, o.last)
	o.began = o.watermark()
	o.liveness.since, o.liveness.inherited = now, o.last
	o.noteOverlay()
	isNew := o.lacksRoot()
	for i := range r.intents {
		o.hold(&r.intents[i])
	}
	for i := range r.decisions {
		o.announce(&r.decisions[i])
	}
	o.spawn(o.expiryLoop)
	o.spawn(o.tierLoop)
	o.spawn(o.sweepOnce)
	o.mu.Unlock()
	if isNew {
		return o.update(o.ctx, func(t *namespace.Txn) error { t.CreateRoot(); return nil })
	}
	return nil
}

// lacksRoot reports whether the tree's first record is yet to be made. The caller holds o.mu.
func (o *owner) lacksRoot() bool { return o.id == ident.Root.Shard() && o.last == 0 }

// spawn runs fn until o.ctx ends. The caller holds o.mu.
func (o *owner) spawn(fn func()) {
	if !o.closed {
		o.goroutines.Go(fn)
	}
}

// configure notes whether the configuration wants the old segments emptied.
func (o *owner) configure(cfg *config.Config) {
	o.strand(cfg.Stranded(o.id))
	o.enterLevel(cfg)
	var needed ident.Pos
	var drainWaits bool
	for _, segment := range cfg.Shards[o.id].Segments {
		for _, replica := range segment.Replicas {
			node := cfg.NodeByVolume(replica.Volume)
			if segment.Closed && (node == nil || node.State != config.Active || node.Boot != replica.Boot) {
				needed, drainWaits = segment.End, drainWaits || node != nil && node.Departing()
			}
		}
	}
	if drainWaits {
		o.tiering.drainWaitsSince.CompareAndSwap(0, int64(o.host.Clock.Now()))
	} else {
		o.tiering.drainWaitsSince.Store(0)
	}
	o.tiering.vacate.Store(uint64(needed))
	if needed > 0 {
		o.tiering.wake()
	}
}

// close frees what the owner holds, after its ctx has ended.
func (o *owner) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	if o.leases != nil {
		o.leases.Close()
	}
	if o.log != nil {
		o.log.Close()
	}
	o.goroutines.Wait()
	o.tiering.flushLock <- struct{}{} // for good
	if o.store != nil {
		o.store.Close()
	}
	o.setOverlayBytes(0)
}

// notOwnerError is the error for a request that this owner cannot finish.
func (o *owner) notOwnerError() error {
	if addr := o.successor.Load(); addr != nil {
		return notOwner(o.id, *addr)
	}
	return notOwner(o.id, "")
}

// gone reports whether the state may no longer be touched. The caller holds o.mu.
func (o *owner) gone() bool { return o.closed || o.stopped.Load() }

// wake has every waiting request try again. The caller holds o.mu.
func (o *owner) wake() {
	close(o.woken)
	o.woken = make(chan struct{})
}

// await waits for an event on behalf of a request.
func (o *owner) await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-o.ctx.Done():
		return o.notOwnerError()
	}
}
