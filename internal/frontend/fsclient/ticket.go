package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// tickets hands out the slots that make each change take effect once.
type tickets struct {
	slots slots
	seq   atomic.Uint64

	mu    sync.Mutex
	since map[ident.Shard]heardPos
	// inherited has a predecessor's receipts, until their calls have been repeated.
	inherited map[*Receipt]bool

	evidence evidence
}

// heardPos is the latest position of a shard that the client has been told, and when.
type heardPos struct {
	pos ident.Pos
	at  clock.Instant
}

// notePos takes in a committed position. If the log seems to have skipped, the one before is kept as evidence.
func (t *tickets) notePos(shard ident.Shard, pos ident.Pos, now clock.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.since[shard].pos
	if before != 0 && pos >= before+fsop.SkippedPositions/2 {
		t.evidence.keep(shard, before)
	}
	if pos > before {
		t.evidence.saveLatest(shard, pos)
	}
	t.since[shard] = heardPos{max(before, pos), now}
}

// noteGrant is notePos for a grant. One that is unvouched, and behind what the client has seen, makes that evidence too.
func (t *tickets) noteGrant(shard ident.Shard, grant fsop.Grant, now clock.Instant) {
	if grant.Unvouched {
		if seen, _ := t.recentPos(shard, now); seen > grant.Pos {
			t.evidence.keep(shard, seen)
		}
	}
	if grant.Pos != 0 {
		t.notePos(shard, grant.Pos, now)
	}
}

// recentPos returns a position to send as Ticket.Since. The shard must serve for minutes more before it can forget an
// answer that is later than a recent one, so no outage can leave the change's outcome unknown.
func (t *tickets) recentPos(shard ident.Shard, now clock.Instant) (_ ident.Pos, recent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard, known := t.since[shard]
	return heard.pos, known && now.Sub(heard.at) < fsop.KeepRepliesFor/2
}

// init starts the sequence above that of any earlier process of this machine.
func (t *tickets) init(now clock.Instant) {
	t.seq.Store(uint64(now))
	t.slots.byShard = map[ident.Shard]*shardSlots{}
	t.since = map[ident.Shard]heardPos{}
}

// issue waits for a slot, unless the change is a link of a chain, which has one.
func (t *tickets) issue(ctx context.Context, change *fsop.Change, chained *link) (err error) {
	var ticket fsop.Ticket
	if chained != nil {
		ticket, chained.ticket.Seq = chained.ticket, 0
	} else if ticket.Slot, err = t.slots.take(ctx, change); err != nil {
		return err
	}
	if ticket.Seq == 0 {
		ticket.Seq = t.seq.Add(1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	ticket.Since = t.since[change.Subject().Shard()].pos
	change.Ticket = ticket
	return nil
}

// change makes a change exactly once. When it returns, with any error, the change has either happened or never will.
func (c *Client) change(ctx context.Context, change *fsop.Change, payload []byte) (result fsop.Result, err error) {
	if c.promiseClose(change) {
		defer c.endWriting(change.Subject())
	}
	defer func() {
		if err == nil { // A predecessor may have died between a change and this note, so a repeated one is noted too.
			c.noteMade(change, &result.Attr)
		}
	}()
	receipt, repeated := c.tickets.receiptFor(ctx, change)
	switch {
	case repeated:
		return c.repeat(ctx, receipt, change, payload)
	case ctx.Err() != nil:
		return fsop.Result{}, syscall.EINTR
	case c.facts.ReadOnly && change.SetLock == nil:
		return fsop.Result{}, syscall.EROFS
	}
	if err := c.awaitWithdrawn(ctx, change.Subject().Shard()); err != nil {
		return fsop.Result{}, err
	}
	refunds := c.refunds.made.Load()
	result, err = c.tryChange(ctx, change, payload, receipt)
	if err == syscall.EDQUOT && c.refunds.madeSince(ctx, refunds) { //nolint:errorlint // errnos are bare
		return c.change(ctx, change, payload)
	}
	return result, err
}

func (c *Client) noteMade(change *fsop.Change, after *fsop.Attr) {
	c.drafts.note(change, after)
	c.opened.noteGrowth(change, after)
}

// tryChange holds a turn and a ticket until it returns. A refund and a second try each need their own.
func (c *Client) tryChange(ctx context.Context, change *fsop.Change, payload []byte, receipt *Receipt) (fsop.Result, error) {
	if change.Background = c.background != nil; change.Background {
		change.For, _ = ctx.Value(principalKey{}).(*fsop.Principal)
		c.Slow(ctx, change.User.UID, len(payload))
		leave, err := c.background.windowFor(payload).enter(ctx, c.clock)
		if err != nil {
			return fsop.Result{}, err
		}
		defer leave()
	}
	chained := linkOf(ctx, change)
	if err := c.tickets.issue(ctx, change, chained); err != nil {
		return fsop.Result{}, err
	}
	change.Ticket.Client = c.id
	now := c.clock.Now()
	receipt.issue(change, len(payload), now)
	erase := c.leaveTrace(change, receipt)
	result, err := c.deliver(ctx, change, payload, now, receipt)
	receipt.settle(&result, err)
	if erase(); chained == nil {
		c.tickets.slots.settle(change)
	}
	return result, err
}
