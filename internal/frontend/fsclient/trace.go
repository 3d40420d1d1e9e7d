package fsclient

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleTrace keeps a dead process's write-back or lock from landing after a later one.
var RuleTrace = rule.Declare("a successor withdraws the changes that have no receipt before it makes any")

// Trace names a change that is under way and has no receipt. A successor may make it again, but the first copy may still
// be in the network. It has no pointers.
type Trace struct {
	Shard ident.Shard
	Slot  uint16
	Seq   uint64
}

// leaveTrace is called before a change is first sent, and erase before its slot is used again.
func (c *Client) leaveTrace(change *fsop.Change, receipt *Receipt) (erase func()) {
	if receipt != nil || c.trace == nil || !RuleTrace.Kept() {
		return func() {}
	}
	return c.trace(Trace{Shard: change.Subject().Shard(), Slot: change.Ticket.Slot, Seq: change.Ticket.Seq})
}

// withdrawTraces needs their slots to be taken.
func (c *Client) withdrawTraces(traces map[Trace]func()) {
	byShard := map[ident.Shard][]Trace{}
	for t := range traces {
		byShard[t.Shard] = append(byShard[t.Shard], t)
	}
	c.withdrawn = map[ident.Shard]chan struct{}{}
	for shard, left := range byShard {
		withdrawn := make(chan struct{})
		c.withdrawn[shard] = withdrawn
		c.spawn(func() {
			defer close(withdrawn)
			var all sync.WaitGroup
			for _, t := range left {
				all.Go(func() { c.withdrawInherited(shard, fsop.Ticket{Client: c.id, Slot: t.Slot, Seq: t.Seq}, traces[t]) })
			}
			all.Wait()
		})
	}
}

// awaitWithdrawn returns once each traced change of a predecessor on the shard has either happened or never will.
func (c *Client) awaitWithdrawn(ctx context.Context, shard ident.Shard) (err error) {
	if withdrawn := c.withdrawn[shard]; withdrawn != nil {
		_, err = await(ctx, withdrawn)
	}
	return err
}
