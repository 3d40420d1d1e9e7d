package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// lapsePoll is how often an owner that is handing off checks that it still has its lease.
const lapsePoll = 100 * time.Millisecond

// outgoingHandoff is the state of an owner's handoff to a successor. Whoever holds handoffLock may use the other fields.
type outgoingHandoff struct {
	handoffLock chan struct{}
	// to is the epoch that the shard went to. The reply is kept in case it is lost.
	to       ident.Epoch
	reply    *transferReply
	exported [][]byte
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

// preview tells a successor what it can load ahead. In an exodus it first flushes the shard.
func (h *Host) preview(ctx context.Context, _ creds.Identity, req *handoffRequest, _ []byte) (*previewReply, [][]byte, error) {
	o, err := h.predecessor(req)
	if err != nil {
		return nil, nil, err
	}
	exodus{o}.flushAhead(ctx)
	o.mu.Lock()
	large := !o.life.gone() && smallExport.Exceeded(o.commits.Store().ExportBytes())
	o.mu.Unlock()
	return &previewReply{Manifest: o.log.LastCheckpoint().Manifest, Large: large, ManyLeases: o.leases.WorthCopying()}, nil, nil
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
	if !o.life.hasStopped() {
		if err := o.transferOut(ctx, req); err != nil {
			return nil, nil, err
		}
	}
	if d.to != req.To {
		return nil, nil, wire.Errorf(wire.Stale, "shard %d has not been handed to epoch %d", req.Shard, req.To)
	}
	return d.reply, d.exported, nil
}

// transferOut brings the shard to rest, exports its state and its leases, and stops its log. It leaves the reply in
// o.outgoing. The caller holds the handoff lock.
func (o *owner) transferOut(ctx context.Context, req *handoffRequest) error {
	asked := o.host.Clock.Now()
	defer o.endAtLapse()()
	release, err := o.preemptFlush(ctx)
	if err != nil {
		return err
	}
	defer release()
	reply := &transferReply{}
	var store, leases []byte
	err = o.commits.Quiesce(ctx, func(q commit.Quiescence) {
		store, reply.OnlyChanges = o.commits.Export(uint64(req.Copy))
		leases = o.leases.Export(lease.Successor{
			Addr: req.Addr, Pollers: req.Pollers, Copy: req.LeaseCopy, Census: req.Census,
			KnowsTakeovers: level.TakeoverTimes.Open(o.host.config.Load().Level),
		})
		reply.StoreBytes, reply.Ages = len(store), o.oldestAges()
		reply.Open = o.liveness.open.export(q.PausedAt, o.host.Grantor.Missed)
		reply.ServedFor, reply.AbandonedPause = q.PausedAt.Sub(asked), q.LongestAbandoned
		o.life.stop(req.Addr)
	})
	if err != nil {
		return err
	}
	if reply.Tail, err = o.log.Stop(o.ctx); err != nil {
		return wire.Errorf(wire.Stale, "the log of shard %d did not stop cleanly: %v", o.id, err)
	}
	d := &o.outgoing
	d.to, d.reply, d.exported = req.To, reply, [][]byte{store, leases}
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
