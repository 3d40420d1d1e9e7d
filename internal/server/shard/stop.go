package shard

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const quiescePoll = 10 * time.Millisecond

// eachOwner runs a job on all the owners that serve now, side by side.
func (h *Host) eachOwner(job func(*owner) error) error {
	var group errgroup.Group
	for _, o := range h.owners() {
		group.Go(func() error {
			if err := job(o); err != nil {
				return fmt.Errorf("shard %d: %w", o.id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Flush returns once all that this node's shards had acknowledged is in the bucket. It fails with wire.NotOwner if
// one of them leaves first.
func (h *Host) Flush(ctx context.Context) error {
	return h.eachOwner(func(o *owner) error { return o.flushAcknowledged(ctx) })
}

// Quiesce makes clients' changes wait, and returns once those under way are over.
func (h *Host) Quiesce(ctx context.Context) error {
	h.quiesced.Store(true)
	return h.eachOwner(func(o *owner) error {
		for {
			o.mu.Lock()
			o.answeringMu.Lock()
			busy := (len(o.answering)+o.transactions.announcing > 0 || o.commits.HoldsAny()) && !o.life.gone()
			o.answeringMu.Unlock()
			o.mu.Unlock()
			if !busy {
				return nil
			}
			if err := clock.Sleep(ctx, quiescePoll); err != nil {
				return err
			}
		}
	})
}

// Resume lets clients change things again. Shards that have stopped come back by a takeover.
func (h *Host) Resume() {
	h.quiesced.Store(false)
	for _, o := range h.owners() {
		if o.life.hasStopped() && o.life.successorAddr() == "" {
			o.cancel(errFenced)
		}
	}
}

// Stop ends every owner, after Quiesce, and waits out the leases that they gave.
// Each returned checkpoint holds its shard's whole state.
func (h *Host) Stop(ctx context.Context) (map[ident.Shard]config.Checkpoint, error) {
	var mu sync.Mutex
	final := map[ident.Shard]config.Checkpoint{}
	err := h.eachOwner(func(o *owner) error {
		for !o.life.hasStopped() {
			if err := o.withFlushLock(ctx, flusher.flushAndStop); err != nil {
				return err
			}
		}
		if o.life.successorAddr() != "" {
			return nil
		}
		if _, err := o.log.Stop(ctx); err != nil {
			return err
		}
		mu.Lock()
		final[o.id] = o.log.LastCheckpoint()
		mu.Unlock()
		return clock.Sleep(ctx, clock.LeaseTerm)
	})
	return final, err
}

// flushAndStop flushes everything, and then stops the owner unless another record has come meanwhile.
func (o flusher) flushAndStop(ctx context.Context) error {
	lacks, err := o.commits.Store().LacksCatalog(ctx) // Once this owner is gone, nobody can write the catalog again.
	if err == nil && lacks {
		err = o.reseal(ctx)
	}
	if err == nil {
		err = o.flushAll(ctx)
	}
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.log.LastCheckpoint().TrimThrough == o.commits.Last() {
		o.life.stop("")
		o.commits.Wake()
	}
	return nil
}
