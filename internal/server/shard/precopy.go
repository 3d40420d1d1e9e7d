package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// copiesAtOnce keeps the copies to one node from queueing in front of the shards that are paused.
	copiesAtOnce = 4
	copyTimeout  = 2 * time.Second
)

// smallExport is the most state that is worth sending inside the pause. More is copied ahead.
var smallExport = limit.Declare("bytes of state that are not copied ahead", 64<<10, 256)

// sendCopy gives a successor the state while this owner still serves, so that the pause need carry only the changes since.
func (h *Host) sendCopy(ctx context.Context, _ creds.Identity, req *handoffRequest, _ []byte) (*copyReply, [][]byte, error) {
	o, err := h.predecessor(req)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	release, err := o.preemptFlush(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	var serial uint64
	var snapshot *tier.Snapshot
	if err := o.commits.Inspect(ctx, func() error { serial, snapshot = o.commits.Copy(); return nil }); err != nil {
		return nil, nil, err
	}
	return &copyReply{Serial: copySerial(serial)}, [][]byte{snapshot.Export()}, nil
}

// fetchCopy gets the state while the old owner still serves, and notes that in req.
func (o *owner) fetchCopy(addr string, req *handoffRequest) error {
	h := o.host
	ctx, cancel := context.WithTimeout(o.ctx, copyTimeout)
	defer cancel()
	if err := h.copying.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.copying.Release(1)
	reply, exported, err := copyMethod.Call(ctx, h.Peers, addr, &handoffRequest{Shard: req.Shard, From: req.From})
	if err != nil {
		return err
	}
	if err = o.importState(exported, false); err == nil {
		req.Copy = reply.Serial
	}
	return err
}

// sendLeases is sendCopy for the holders of the shard's leases.
func (h *Host) sendLeases(_ context.Context, _ creds.Identity, req *handoffRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	o, err := h.predecessor(req)
	if err != nil {
		return nil, nil, err
	}
	return &wire.Empty{}, [][]byte{o.leases.CopyAhead()}, nil
}

// fetchLeases gets those while the old owner still serves.
func (h *Host) fetchLeases(ctx context.Context, addr string, req *handoffRequest) (lease.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	if err := h.copying.Acquire(ctx, 1); err != nil {
		return lease.Copy{}, err
	}
	defer h.copying.Release(1)
	_, copied, err := copyLeasesMethod.Call(ctx, h.Peers, addr, req)
	if err != nil {
		return lease.Copy{}, err
	}
	return lease.ReadCopy(copied)
}

// importState takes a whole store from the old owner, or the changes to the copy that it has sent before.
func (o *owner) importState(state []byte, onlyChanges bool) error {
	if onlyChanges {
		return o.commits.ImportChanges(state)
	}
	store, err := o.host.Tier.Import(o.id, o.epoch, state)
	o.commits.Adopt(store)
	return err
}
