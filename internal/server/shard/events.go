package shard

import (
	"context"
	"errors"
	"slices"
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
	batches := make([]eventBatch, len(owners))
	for i, o := range owners {
		batches[i].owner = o
	}
	batches, unread := updateEach(ctx, batches, func(b *eventBatch, t *namespace.Txn) (err error) {
		b.events, b.more, err = t.Events()
		return err
	})
	var all []event.Event
	for _, b := range batches {
		all = append(all, b.events...)
	}
	if err := store(all); err != nil {
		return false, err
	}
	batches, kept := updateEach(ctx, batches, func(b *eventBatch, t *namespace.Txn) error { t.DropEvents(b.events); return nil })
	return len(all) > 0 && slices.ContainsFunc(batches, func(b eventBatch) bool { return b.more }), errors.Join(unread, kept)
}

// eventBatch is one shard's part of a shipment.
type eventBatch struct {
	owner  *owner
	events []event.Event
	more   bool
	err    error
}

// updateEach returns the batches whose updates have succeeded in time. It does not wait for the others, since an update
// can outlast its context for as long as its shard cannot commit.
func updateEach(ctx context.Context, batches []eventBatch, build func(*eventBatch, *namespace.Txn) error) (updated []eventBatch, failures error) {
	ctx, cancel := context.WithTimeout(ctx, eventsTimeout)
	defer cancel()
	ended := make(chan eventBatch, len(batches))
	for _, b := range batches {
		go func() {
			b.err = accountant{b.owner}.updateCommitted(ctx, func(t *namespace.Txn) error { return build(&b, t) })
			ended <- b
		}()
	}
	for range batches {
		select {
		case b := <-ended:
			if b.err == nil {
				updated = append(updated, b)
			} else if !wire.Is(b.err, wire.NotOwner) { // The next owner has them.
				failures = errors.Join(failures, b.err)
			}
		case <-ctx.Done():
			return updated, errors.Join(failures, context.Cause(ctx))
		}
	}
	return updated, failures
}
