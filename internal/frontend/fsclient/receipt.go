package fsclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleReceipt is what lets a successor repeat a call without making its change twice.
var RuleReceipt = rule.Declare("a repeated call's change goes under its first ticket")

// Receipt records the one change of a call that must not be made twice, for a successor that repeats the call. It has no
// pointers, so it can lie in shared memory, and it is valid after each single store. It is zero before each new call.
type Receipt struct {
	state   atomic.Uint32
	kind    changeKind
	subject ident.Ino
	sent    clock.Instant
	// The ticket and the result are encoded, so that a later version can read them.
	ticket    [91]byte
	lacksACLs bool   // The inode has some, for which the result has no room.
	length    uint32 // of a write's bytes; release 0.3.0 leaves it zero
	result    [384]byte
	// since is a later Since than the ticket's, or zero.
	since atomic.Uint64
}

const (
	blank  uint32 = iota // also once the change is known to have failed
	issued               // the ticket's slot is taken
	made
)

// changeKind is zero for the changes that may be made twice.
type changeKind uint32

func kindOf(c *fsop.Change) changeKind {
	for i, is := range [...]bool{
		c.Write != nil && c.Write.Grant == 0, c.Create != nil, c.Link != nil, c.Remove != nil, c.Rename != nil,
		c.SetAttr != nil, c.Allocate != nil, c.SetXattr != nil,
	} {
		if is {
			return changeKind(i + 1)
		}
	}
	return 0
}

type receiptKey struct{}

// WithReceipt returns a context whose changes, which are made one at a time, are recorded.
func WithReceipt(ctx context.Context, r *Receipt) context.Context {
	return context.WithValue(ctx, receiptKey{}, r)
}

// Predecessor is what an earlier process with the same Secret has left.
type Predecessor struct {
	// Receipts are those of the calls that will be repeated. Each must be passed to Discard afterwards.
	Receipts []*Receipt
	// Traces are those that were not erased, each with its eraser.
	Traces map[Trace]func()
	// Drafts are those that were not deleted, each with its record.
	Drafts map[Draft]DraftRecord
	// Witnessed is what Options.Witnessing has kept.
	Witnessed map[ident.Shard]Witnessed
}

func encodeInto(room []byte, value msgp.Marshaler) {
	encoded, err := value.MarshalMsg(room[:0:len(room)])
	if err != nil || len(encoded) > len(room) {
		panic(fmt.Sprintf("fsclient: %+v does not fit a receipt: %v", value, err))
	}
	copy(room, encoded)
}

func decodeFrom(room []byte, value msgp.Unmarshaler) {
	if _, err := value.UnmarshalMsg(room); err != nil {
		panic(fmt.Sprintf("fsclient: a receipt is damaged: %v", err))
	}
}

// resumeFromPredecessor keeps the slots of the changes that are in doubt. It also polls every node at once, since each may be about to
// revoke something that the predecessor held.
func (c *Client) resumeFromPredecessor(p *Predecessor) {
	t := &c.tickets
	t.inherited, c.inDoubtUntil = map[*Receipt]bool{}, map[ident.Shard]clock.Instant{}
	t.inheritWitnessed(p.Witnessed, c.clock.Now())
	take := func(shard ident.Shard, slot uint16) {
		t.slots.inherit(shard, slot)
		c.inDoubtUntil[shard] = c.clock.Now().Add(fsop.OverAfter)
	}
	for trace := range p.Traces {
		take(trace.Shard, trace.Slot)
	}
	for _, r := range p.Receipts {
		if r.state.Load() != blank {
			t.inherited[r] = true
		}
		if r.state.Load() == issued {
			var ticket fsop.Ticket
			decodeFrom(r.ticket[:], &ticket)
			take(r.subject.Shard(), ticket.Slot)
		}
	}
	c.withdrawTraces(p.Traces)
	c.spawn(func() {
		if c.router.Ready(c.life) == nil {
			c.followAll()
		}
	})
}

// inheritedCreates returns the files that a predecessor has made for calls which are yet to be repeated.
func (t *tickets) inheritedCreates() map[ident.Ino]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	files := map[ident.Ino]bool{}
	for r := range t.inherited {
		if r.state.Load() == made && r.kind == kindOf(&fsop.Change{Create: &fsop.Create{}}) {
			var result fsop.Result
			decodeFrom(r.result[:], &result)
			files[result.Attr.Ino] = true
		}
	}
	return files
}

// receiptFor returns the receipt to record a change in, if any, and whether a predecessor has already done so.
func (t *tickets) receiptFor(ctx context.Context, change *fsop.Change) (r *Receipt, repeated bool) {
	r, _ = ctx.Value(receiptKey{}).(*Receipt)
	switch {
	case r == nil || kindOf(change) == 0 || !RuleReceipt.Kept():
		return nil, false
	case r.state.Load() == blank:
		return r, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.inherited[r] && (r.kind != kindOf(change) || r.subject != change.Subject()) {
		return nil, false // this one failed for the predecessor, which went on to the one that is recorded
	}
	repeated = t.inherited[r]
	delete(t.inherited, r)
	return r, repeated
}

// isInherited reports whether a predecessor has recorded a change that is yet to be repeated.
func (t *tickets) isInherited(r *Receipt) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inherited[r]
}

// SettleRepeat is for a call that reads the bytes which it writes, and so may find others than a predecessor has sent. The two
// writes cannot share a ticket. So it withdraws the first, or returns it if it has been made. The receipt can then be used again.
func (c *Client) SettleRepeat(ctx context.Context, r *Receipt) (Written, error) {
	if !c.tickets.isInherited(r) {
		return Written{}, nil
	}
	if r.state.Load() == issued {
		d := &delivery{client: c, shard: r.subject.Shard(), since: ident.Pos(r.since.Load())}
		inquiry := fsop.Inquiry{Shard: d.shard, Withdraw: true}
		decodeFrom(r.ticket[:], &inquiry.Ticket)
		result, answered := d.inquireOfOwner(ctx, inquiry)
		if !answered || result == nil && c.clock.Now().Sub(r.sent) >= fsop.KeepRepliesFor {
			return Written{}, syscall.EIO
		} else if result == nil {
			c.Discard(r)
			return Written{}, nil
		}
		r.settle(result, nil)
		c.tickets.slots.release(d.shard, inquiry.Ticket.Slot)
	}
	c.Discard(r)
	result, err := c.recordedResult(ctx, r)
	return Written{Bytes: int(r.length), End: result.Offset + uint64(r.length), Attr: result.Attr}, err
}

// issue is called before the change is first sent.
func (r *Receipt) issue(change *fsop.Change, length int, now clock.Instant) {
	if r == nil {
		return
	}
	r.state.Store(blank)
	r.since.Store(0)
	r.kind, r.subject, r.length, r.sent = kindOf(change), change.Subject(), uint32(length), now
	encodeInto(r.ticket[:], &change.Ticket)
	r.state.Store(issued)
}

// settle is called before the change's slot is used again.
func (r *Receipt) settle(result *fsop.Result, err error) {
	switch {
	case r == nil:
	case err != nil:
		r.state.Store(blank)
	default:
		kept := *result
		if r.lacksACLs = kept.Attr.ACL != "" || kept.Attr.DefaultACL != ""; r.lacksACLs {
			kept.Attr.ACL, kept.Attr.DefaultACL = "", ""
		}
		encodeInto(r.result[:], &kept)
		r.state.Store(made)
	}
}

// repeat returns the outcome of a change that a predecessor has recorded.
func (c *Client) repeat(ctx context.Context, r *Receipt, change *fsop.Change, payload []byte) (result fsop.Result, err error) {
	if r.state.Load() == made {
		return c.recordedResult(ctx, r)
	}
	decodeFrom(r.ticket[:], &change.Ticket)
	change.Ticket.Retry, change.Ticket.Since = true, max(change.Ticket.Since, ident.Pos(r.since.Load()))
	result, err = c.deliver(ctx, change, payload, r.sent, r)
	r.settle(&result, err)
	c.tickets.slots.release(change.Subject().Shard(), change.Ticket.Slot)
	return result, err
}

// recordedResult returns that of a change which was made. If the inode has ACLs, its attributes are asked for, and may be newer.
func (c *Client) recordedResult(ctx context.Context, r *Receipt) (result fsop.Result, _ error) {
	if decodeFrom(r.result[:], &result); !r.lacksACLs {
		return result, nil
	}
	switch inode, _, err := c.Stat(ctx, result.Attr.Ino); {
	case err == nil:
		result.Attr = inode.Attr
	case !errors.Is(err, syscall.ESTALE):
		return fsop.Result{}, err
	}
	return result, nil
}

// Discard follows a repeated call, and comes before its caller is told of a failure. If the call did not come to the
// predecessor's change, Discard returns once that is over. It may be repeated.
func (c *Client) Discard(r *Receipt) {
	t := &c.tickets
	t.mu.Lock()
	unused := t.inherited[r]
	delete(t.inherited, r)
	t.mu.Unlock()
	if unused && r.state.Load() == issued {
		var ticket fsop.Ticket
		decodeFrom(r.ticket[:], &ticket)
		c.withdrawInherited(r.subject.Shard(), ticket, func() { r.state.Store(blank) })
	}
}

// withdrawInherited returns once a predecessor's change has either happened or never will. It frees the slot, after
// erasing what would tell the next successor that it is taken.
func (c *Client) withdrawInherited(shard ident.Shard, ticket fsop.Ticket, erase func()) {
	d := &delivery{client: c, shard: shard, change: &fsop.Change{Ticket: ticket}, overAt: c.inDoubtUntil[shard]}
	if RuleSeeOut.Kept() {
		d.withdraw()
	}
	erase()
	c.tickets.slots.release(shard, ticket.Slot)
}
