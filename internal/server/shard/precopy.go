package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// copiesAtOnce keeps the copies to one node from queueing in front of the shards that are paused.
	copiesAtOnce = 4
	copyTimeout  = 2 * time.Second
)

// smallExport is the most state that is worth sending inside the pause. More is copied ahead.
var smallExport = limit.Declare("bytes of state that are not copied ahead", 64<<10, 256)

// copiedAhead follows the state from the last copy that was sent to a successor. The overlay lists every unflushed
// write, so without a copy the pause would grow with the dirty data. The owner's mu guards it.
type copiedAhead struct {
	serial copySerial
	// changes has what was set since, with nil for a deletion. It is nil if there is no copy, or if a checkpoint has
	// begun since, which may delete the runs that the copy stands on.
	changes map[string][]byte
}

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
	o.mu.Lock()
	if o.gone() {
		o.mu.Unlock()
		return nil, nil, o.notOwnerError()
	}
	o.copied = copiedAhead{serial: o.copied.serial + 1, changes: map[string][]byte{}}
	reply, snapshot := &copyReply{Serial: o.copied.serial}, o.store.Snapshot()
	o.mu.Unlock()
	return reply, [][]byte{snapshot.Export()}, nil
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
	if o.store, err = h.Tier.Import(o.id, o.epoch, exported); err == nil {
		req.Copy = reply.Serial
	}
	return err
}

// exportState returns the changes since the successor's copy if that is still good, and otherwise the whole store.
// The caller holds o.mu and the turn.
func (o *owner) exportState(has copySerial) (state []byte, onlyChanges bool) {
	if o.copied.changes == nil || o.copied.serial != has {
		return o.store.Export(), false
	}
	for key, value := range o.copied.changes {
		state = msgp.AppendBytes(msgp.AppendString(state, key), value)
	}
	return state, true
}

// importState takes what exportState returned.
func (o *owner) importState(state []byte, onlyChanges bool) (err error) {
	if !onlyChanges {
		if o.store != nil {
			o.store.Close()
		}
		o.store, err = o.host.Tier.Import(o.id, o.epoch, state)
		return err
	}
	if o.store == nil {
		return wire.Errorf(wire.Invalid, "the old owner sent changes to a copy that was never made")
	}
	for len(state) > 0 {
		var key string
		var value []byte
		if key, state, err = msgp.ReadStringBytes(state); err == nil {
			value, state, err = msgp.ReadBytesBytes(state, nil)
		}
		if err != nil {
			return fmt.Errorf("reading the changes: %w", err)
		}
		if len(value) == 0 {
			value = nil
		}
		o.set(key, value)
	}
	return nil
}
