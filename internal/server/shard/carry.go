package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// carryWrite is owner.change for a large write, which keeps its bytes and its place in the queue if the shard gets a new
// segment on this node. A crash gives most shards one, and on full links all their writes would otherwise come again at once.
// Only a write that is in no log is carried, so its client has no reason to doubt what the next owner answers.
func (h *Host) carryWrite(ctx context.Context, o *owner, arrived clock.Instant, req *namespace.Request, payload []byte, reply func(*fsop.Reply, error)) error {
	since, fresh, waiting := max(1, arrived.Add(-max(0, req.Waited))), *req, ctx
	if req.Ticket.Retry && req.Waited > 0 {
		waiting = journal.WaitingSince(ctx, since)
	}
	for ; ; waiting = journal.WaitingSince(ctx, since) {
		err := o.change(waiting, req, payload, reply)
		if !wire.Is(err, wire.NotOwner) || req.Logged || ctx.Err() != nil {
			return err
		}
		next, gone := h.ownerFor(ctx, o.id, fsop.ApplyWrite.ID)
		if gone != nil || next == o {
			return err
		}
		if err := next.log.Hear(req.Ticket.Since); err != nil {
			return err
		}
		o, *req = next, fresh
	}
}
