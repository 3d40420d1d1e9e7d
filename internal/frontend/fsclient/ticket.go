package fsclient

import (
	"context"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// maxWrites leaves slots for other changes while writes wait for a full journal, or for a write lease to close.
	maxWrites = fsop.MaxSlots * 3 / 4
	// maxWriteBacks are apart from those, since another client's write-backs may in turn be waiting for them.
	maxWriteBacks = fsop.MaxSlots / 8
)

// tickets hands out the slots that make each change take effect once.
type tickets struct {
	changes, writes, writeBacks chan struct{} // hold a token for each one in flight

	mu sync.Mutex
	// free is a stack. A shard stores a reply for each slot that it has seen, so the fewer the better.
	free  []uint16
	slots uint16 // ever used
	seq   uint64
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
	t.seq = uint64(now)
	t.changes, t.writes = make(chan struct{}, fsop.MaxSlots), make(chan struct{}, maxWrites)
	t.writeBacks = make(chan struct{}, maxWriteBacks)
	t.since = map[ident.Shard]heardPos{}
}

func acquire(ctx context.Context, tokens chan<- struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	case <-ctx.Done():
		return syscall.EINTR
	}
}

// quota returns the tokens of which a change needs one beside its slot, or nil.
func (t *tickets) quota(change *fsop.Change) chan struct{} {
	switch {
	case change.Write != nil && change.Write.Grant != 0:
		return t.writeBacks
	case change.Write != nil, change.Allocate != nil, change.LeaseWrites != nil, change.SetAttr != nil && change.SetAttr.Size != nil:
		return t.writes
	}
	return nil
}

// issue waits for a slot.
func (t *tickets) issue(ctx context.Context, change *fsop.Change) error {
	quota := t.quota(change)
	if quota != nil {
		if err := acquire(ctx, quota); err != nil {
			return err
		}
	}
	if err := acquire(ctx, t.changes); err != nil {
		if quota != nil {
			<-quota
		}
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.free) == 0 {
		t.free = append(t.free, t.slots)
		t.slots++
	}
	t.seq++
	change.Ticket = fsop.Ticket{Slot: t.free[len(t.free)-1], Seq: t.seq, Since: t.since[change.Subject().Shard()].pos}
	t.free = t.free[:len(t.free)-1]
	return nil
}

// settle frees a change's slot.
func (t *tickets) settle(change *fsop.Change) {
	t.release(change.Ticket)
	if quota := t.quota(change); quota != nil {
		<-quota
	}
}

func (t *tickets) release(ticket fsop.Ticket) {
	t.mu.Lock()
	t.free = append(t.free, ticket.Slot)
	t.mu.Unlock()
	<-t.changes
}

// change makes a change exactly once. When it returns, with any error, the change has either happened or never will.
func (c *Client) change(ctx context.Context, change *fsop.Change, payload []byte) (result fsop.Result, err error) {
	defer func() {
		if err == nil { // A predecessor may have died between a change and this note, so a repeated one is noted too.
			c.drafts.note(change, &result.Attr)
			c.opened.noteGrowth(change, &result.Attr)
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
	if err := c.tickets.issue(ctx, change); err != nil {
		return fsop.Result{}, err
	}
	change.Ticket.Client = c.id
	now := c.clock.Now()
	receipt.issue(change, len(payload), now)
	erase := c.leaveTrace(change, receipt)
	result, err := c.deliver(ctx, change, payload, now, receipt)
	receipt.settle(&result, err)
	erase()
	c.tickets.settle(change)
	return result, err
}
