package shard

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// levelEntry is an owner's part in finalizing an upgrade. Every record enters its shard into the level that its owner
// knows of, so a new tree needs no record for that alone. An upgrade does, since an idle shard may be on its way to a
// node that has not yet heard of the level.
type levelEntry struct {
	writing atomic.Bool
	entered atomic.Uint32 // the level.Level of the record, once it is committed
}

// committed returns the level that this owner has been asked to record and has recorded, or zero.
func (e *levelEntry) committed() level.Level { return level.Level(e.entered.Load()) }

// enterLevel starts to write the record, if the configuration waits for one.
func (o *owner) enterLevel(cfg *config.Config) {
	if !cfg.EnteringLevel() || o.entry.committed() >= cfg.Level || o.entry.writing.Swap(true) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spawn(func() {
		defer o.entry.writing.Store(false)
		err := o.commits.Update(o.ctx, func(t *namespace.Txn) error {
			t.Restate()
			return nil
		})
		if o.logFailure("enter the new level", err); err == nil {
			o.entry.entered.Store(uint32(cfg.Level))
		}
	})
}
