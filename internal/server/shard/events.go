package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// eventsTimeout keeps a shard that is in trouble from holding back the others' events.
const eventsTimeout = 5 * time.Second

// ShipEvents passes a batch of each shard's events to store, and drops them if that succeeds. It reports whether any shard has more.
func (h *Host) ShipEvents(ctx context.Context, store func([]event.Event) error) (more bool, _ error) {
	owners := slices.DeleteFunc(h.owners(), func(o *owner) bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.commits.Summary().Events == 0
	})
	batches, rest, failures := make([][]event.Event, len(owners)), make([]bool, len(owners)), make([]error, len(owners))
	onEach := func(build func(int, *namespace.Txn) error) {
		ctx, cancel := context.WithTimeout(ctx, eventsTimeout)
		defer cancel()
		var updates sync.WaitGroup
		for i, o := range owners {
			updates.Go(func() {
				if err := (accountant{o}).updateCommitted(ctx, func(t *namespace.Txn) error { return build(i, t) }); err != nil {
					if batches[i], rest[i] = nil, false; !wire.Is(err, wire.NotOwner) { // The next owner has them.
						failures[i] = err
					}
				}
			})
		}
		updates.Wait()
	}
	onEach(func(i int, t *namespace.Txn) (err error) {
		batches[i], rest[i], err = t.Events()
		return err
	})
	all := slices.Concat(batches...)
	if err := store(all); err != nil {
		return false, err
	}
	onEach(func(i int, t *namespace.Txn) error { t.DropEvents(batches[i]); return nil })
	return len(all) > 0 && slices.Contains(rest, true), errors.Join(failures...)
}
