package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

const (
	handoffQuiescePoll    = 500 * time.Microsecond
	lapsePoll             = 100 * time.Millisecond
	recallTimeout         = 20 * time.Millisecond
	abortableQuiesceTries = 20
)

// outgoingHandoff is an owner's handoff. Whoever holds handoffLock may use the rest.
type outgoingHandoff struct {
	handoffLock chan struct{}
	// to is the epoch that the shard went to. The reply is kept in case it is lost.
	to       ident.Epoch
	reply    *transferReply
	exported [][]byte
	// pausedAt is when the last pause began.
	pausedAt       clock.Instant
	abandonedPause time.Duration
}

// predecessor returns the owner that a handoff is from.
func (h *Host) predecessor(req *handoffRequest) (*owner, error) {
	if int(req.Shard) < len(h.serving) {
		if o := h.serving[req.Shard].Load(); o != nil && o.epoch == req.From {
			return o, nil
		}
	}
	return nil, wire.Errorf(wire.Stale, "shard %d is not served here in epoch %d", req.Shard, req.From)
}

func (h *Host) preview(ctx context.Context, _ creds.Identity, req *handoffRequest, _ []byte) (*previewReply, [][]byte, error) {
	o, err := h.predecessor(req)
	if err != nil {
		return nil, nil, err
	}
	holders := o.leases.Holders()
	if self := h.config.Load().NodeByBoot(h.Self); req.Paced || self != nil && self.Addr == req.Addr {
		holders = 0 // nobody has to follow, or they are accounted for
	} else if self != nil && self.State == config.Active { // a node that is leaving lets the receivers set the pace
		if err := h.pace.holders(ctx, holders); err != nil {
			return nil, nil, err
		}
	}
	o.mu.Lock()
	large := !o.gone() && smallExport.Exceeded(o.store.ExportBytes())
	o.mu.Unlock()
	return &previewReply{Manifest: o.log.LastCheckpoint().Manifest, Large: large, Holders: holders}, nil, nil
}

// handleTransfer stops the owner for good, and returns all that its successor needs.
func (h *Host) handleTransfer(ctx context.Context, _ creds.Identity, req *handoffRequest, _ []byte) (*transferReply, [][]byte, error) {
	o, err := h.predecessor(req)
	if err != nil {
		return nil, nil, err
	}
	d := &o.outgoing
	select {
	case d.handoffLock <- struct{}{}:
		defer func() { <-d.handoffLock }()
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
	if !o.stopped.Load() {
		if err := o.transferOut(ctx, req); err != nil {
			return nil, nil, err
		}
	}
	if d.to != req.To {
		return nil, nil, wire.Errorf(wire.Stale, "shard %d has not been handed to epoch %d", req.Shard, req.To)
	}
	return d.reply, d.exported, nil
}

func (o *owner) transferOut(ctx context.Context, req *handoffRequest) error {
	asked := o.host.Clock.Now()
	defer o.endAtLapse()()
	release, err := o.preemptFlush(ctx)
	if err != nil {
		return err
	}
	defer release()
	if err := o.quiesceAndLock(ctx); err != nil {
		return err
	}
	store, onlyChanges := o.exportState(req.Copy)
	leases := o.leases.Export(lease.Successor{Addr: req.Addr, Pollers: req.Pollers})
	ages := o.oldestAges()
	o.successor.Store(&req.Addr)
	o.stopped.Store(true)
	o.wake()
	o.mu.Unlock()

	tail, err := o.log.Stop(o.ctx)
	if err != nil {
		return wire.Errorf(wire.Stale, "the log of shard %d did not stop cleanly: %v", o.id, err)
	}
	d := &o.outgoing
	d.to, d.reply, d.exported = req.To, &transferReply{Tail: tail, StoreBytes: len(store), OnlyChanges: onlyChanges, Ages: ages}, [][]byte{store, leases}
	d.reply.ServedFor, d.reply.AbandonedPause = d.pausedAt.Sub(asked), d.abandonedPause
	return nil
}

// endAtLapse ends the owner if its lease runs out before stop is called. It then has too few replicas to commit what
// is in flight, and only a takeover helps.
func (o *owner) endAtLapse() (stop func()) {
	ctx, stop := context.WithCancel(o.ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spawn(func() {
		for clock.Sleep(ctx, lapsePoll) == nil {
			if o.host.Clock.Now() >= o.log.LeaseUntil() && o.log.Err() == nil {
				o.cancel(errFenced)
			}
		}
	})
	return stop
}

// quiesceAndLock pauses changes until none is pending and no revocation is open, and returns with o.mu held. Reads go on
// meanwhile. If a holder is slow to confirm, it lets changes go on too, and tries again.
func (o *owner) quiesceAndLock(ctx context.Context) error {
	for try := 0; ; try++ {
		o.setPaused(true)
		var impatientAt clock.Instant
		for {
			o.mu.Lock()
			if o.gone() {
				o.mu.Unlock()
				return o.notOwnerError()
			}
			committed := o.log.Committed() >= o.last
			if len(o.pending.changes) == 0 && o.leases.Quiet() || committed && !lease.RuleQuietHandoff.Kept() {
				return nil
			}
			o.mu.Unlock()
			now := o.host.Clock.Now()
			if committed && impatientAt == 0 {
				impatientAt = now.Add(recallTimeout)
			}
			if committed && now > impatientAt && try < abortableQuiesceTries || clock.Sleep(ctx, handoffQuiescePoll) != nil {
				break
			}
		}
		o.setPaused(false)
		if err := clock.Sleep(ctx, 10*recallTimeout); err != nil {
			return err
		}
	}
}

func (o *owner) setPaused(paused bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	d, now := &o.outgoing, o.host.Clock.Now()
	if o.paused = paused; paused {
		d.pausedAt = now
	} else {
		d.abandonedPause = max(d.abandonedPause, now.Sub(d.pausedAt))
		o.wake()
	}
}
