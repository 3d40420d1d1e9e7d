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
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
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

	// These fields are set before the owner serves.
	log      *journal.Log
	leases   *lease.Table
	incoming incomingHandoff

	tiering           tiering
	gaps              gaps
	lines             lines
	clearOuts         clearOuts
	writeTurns        writeTurns
	markSweep         markSweep
	entry             levelEntry
	life              lifecycle
	ops, writtenBytes atomic.Uint64
	purgeOnward       namespace.Aside // It is where the next purge begins, and only purges use it.

	// answering has the slots whose change is being worked on. The channel, if anybody waits, is closed at the end.
	// answeringMu guards it, and is taken after mu.
	answeringMu sync.Mutex
	answering   map[slot]chan struct{}

	// mu is the shard's lock. It guards the fields below, and the pipeline shares it.
	mu sync.RWMutex
	// commits owns the shard's state, and is the only way to change it.
	commits *commit.Pipeline

	transactions transactions
	accounting   accounting
	treeJobs     treeJobs
	watches      watches
	liveness     clientLiveness
	history      history
	began        watermark.Mark // It is the watermark before this owner's first change.
	// emptied lists objects that the state no longer needs, but the last checkpoint may.
	emptied []chunk.Object
	// oldestPatch is at or before the first record that is still to be flushed, while there is one.
	oldestPatch ident.Pos
	outgoing    outgoingHandoff
}

func (h *Host) newOwner(id ident.Shard, epoch ident.Epoch) *owner {
	o := &owner{
		host: h, id: id, epoch: epoch, logger: h.Log.With("shard", id, "epoch", epoch),
		answering: map[slot]chan struct{}{},
		transactions: transactions{
			claims: map[fsop.Key]clock.Instant{}, reserved: map[fsop.Key]reservation{},
			intents: map[namespace.TxID]openIntent{}, running: map[namespace.TxID]*transaction{}, newborn: map[ident.Ino]fsop.Attr{},
		},
		treeJobs:   treeJobs{runs: map[uint64]*jobRun{}},
		accounting: accounting{watched: map[ident.Project]bool{}, quotas: map[ident.Project]*quota{}},
		liveness:   newClientLiveness(),
		tiering:    tiering{flushLock: make(chan struct{}, 1), nudge: make(chan struct{}, 1)},
		history:    history{longest: max(keepAnswersFor, h.FlushAfter+spareFor)},
		outgoing:   outgoingHandoff{handoffLock: make(chan struct{}, 1)},
	}
	o.ctx, o.cancel = context.WithCancelCause(h.ctx)
	o.commits = commit.New(commit.Options{
		Shard: id, Env: commitEnv{o}, Clock: h.Clock, Lock: &o.mu, Lifetime: o.ctx, Fenced: func() { o.cancel(errFenced) },
	})
	return o
}

// readToStart repeats a read of the bucket until it succeeds. Meanwhile the assignment counts as failed, so that other nodes
// get a try, but the planner waits ever longer between those tries.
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

// load lets the owner read, once it has its log, state and leases.
func (o *owner) load(s *assignment) error {
	var r resumption
	err := o.readToStart(s, "reading the state", func() (err error) {
		r, err = resume(o.ctx, o.commits.Store())
		return err
	})
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.commits.Start(o.log, r.summary)
	o.oldestPatch, o.transactions.unannounced = r.oldestPatch, r.decisions
	for i := range r.intents {
		o.hold(&r.intents[i])
	}
	return nil
}

// start sets an owner going that has loaded its state, once no earlier one can serve.
func (o *owner) start() error {
	now := o.host.Clock.Now()
	o.mu.Lock()
	o.commits.EndOverlap()
	o.history.note(now, o.commits.Last())
	o.began = o.watermark()
	o.liveness.since, o.liveness.inherited = now, o.commits.Last()
	o.liveness.ticked = now
	o.noteOverlay()
	isNew := o.lacksRoot()
	for i := range o.transactions.unannounced {
		o.announce(&o.transactions.unannounced[i])
	}
	o.transactions.unannounced = nil
	o.spawn(o.expiryLoop)
	o.spawn(o.tierLoop)
	o.spawn(o.sweepOnce)
	o.mu.Unlock()
	if isNew {
		return o.commits.Update(o.ctx, func(t *namespace.Txn) error { t.CreateRoot(); return nil })
	}
	return nil
}

// lacksRoot reports whether the tree's first record is yet to be made. The caller holds o.mu.
func (o *owner) lacksRoot() bool { return o.id == ident.Root.Shard() && o.commits.Last() == 0 }

// spawn runs fn in a goroutine, unless the owner is closing. fn must return when o.ctx ends. The caller holds o.mu.
func (o *owner) spawn(fn func()) {
	if !o.life.isClosing() {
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
	o.life.close()
	o.mu.Unlock()
	if o.leases != nil {
		o.leases.Close()
	}
	if o.log != nil {
		o.log.Close()
	}
	o.goroutines.Wait()
	o.tiering.flushLock <- struct{}{} // for good
	o.commits.Close()
	o.setOverlayBytes(0)
}

// notOwnerError is the error for a request that this owner cannot finish.
func (o *owner) notOwnerError() error { return notOwner(o.id, o.life.successorAddr()) }
