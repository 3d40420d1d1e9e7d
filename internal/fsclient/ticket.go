package fsclient

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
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
	free      []uint16
	slots     uint16 // ever used
	seq       uint64
	since     map[ident.Shard]ident.Pos
	abandoned []*attempt // by their callers, and still going on
}

// attempt is one change, from its ticket to its answer.
type attempt struct {
	change  *fsop.Change
	payload []byte
	began   clock.Instant // before the first try that may have reached an owner
	sent    bool          // there has been such a try
	settled chan struct{} // made when it is abandoned
}

func (t *tickets) init() {
	t.changes, t.writes = make(chan struct{}, fsop.MaxSlots), make(chan struct{}, maxWrites)
	t.writeBacks = make(chan struct{}, maxWriteBacks)
	t.since = map[ident.Shard]ident.Pos{}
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

// issue waits for abandoned changes to the same inode, and for a slot.
func (t *tickets) issue(ctx context.Context, change *fsop.Change) error {
	subject := change.Subject()
	for earlier := t.abandonedOn(subject); earlier != nil; earlier = t.abandonedOn(subject) {
		if _, err := await(ctx, earlier.settled); err != nil {
			return err
		}
	}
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
	change.Ticket = fsop.Ticket{Slot: t.free[len(t.free)-1], Seq: t.seq, Since: t.since[subject.Shard()]}
	t.free = t.free[:len(t.free)-1]
	return nil
}

func (t *tickets) abandonedOn(ino ident.Ino) *attempt {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.abandoned {
		if a.change.Subject() == ino {
			return a
		}
	}
	return nil
}

func (t *tickets) abandon(a *attempt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a.settled = make(chan struct{})
	t.abandoned = append(t.abandoned, a)
}

// settle frees an attempt's slot. pos is from its result, or zero.
func (t *tickets) settle(a *attempt, pos ident.Pos) {
	shard := a.change.Subject().Shard()
	t.mu.Lock()
	t.since[shard] = max(t.since[shard], pos, a.change.Ticket.Since)
	t.free = append(t.free, a.change.Ticket.Slot)
	if a.settled != nil {
		t.abandoned = slices.DeleteFunc(t.abandoned, func(other *attempt) bool { return other == a })
		close(a.settled)
	}
	t.mu.Unlock()
	<-t.changes
	if quota := t.quota(a.change); quota != nil {
		<-quota
	}
}

// change makes a change exactly once. If ctx ends once it may have been sent, it is seen through in the background:
// otherwise it could take effect after the caller's next change.
func (c *Client) change(ctx context.Context, change *fsop.Change, payload []byte) (fsop.Result, error) {
	switch {
	case ctx.Err() != nil:
		return fsop.Result{}, syscall.EINTR
	case c.facts.ReadOnly && change.SetLock == nil:
		return fsop.Result{}, syscall.EROFS
	}
	if err := c.tickets.issue(ctx, change); err != nil {
		return fsop.Result{}, err
	}
	change.Ticket.Client = c.id
	a := &attempt{change: change, payload: payload, began: c.clock.Now()}
	result, err := c.send(ctx, a)
	if errors.Is(err, syscall.EINTR) && change.Ticket.Retry {
		a.change, a.payload = detached(change), bytes.Clone(payload)
		c.tickets.abandon(a)
		c.spawn(func() {
			result, _ := c.send(c.life, a)
			c.tickets.settle(a, result.Pos)
		})
		return result, err
	}
	c.tickets.settle(a, result.Pos)
	return result, err
}

// detached returns a copy that shares no memory with the caller's arguments.
func detached(change *fsop.Change) *fsop.Change {
	copied := new(fsop.Change)
	encoded, err := change.MarshalMsg(nil)
	if err == nil {
		_, err = copied.UnmarshalMsg(encoded)
	}
	if err != nil {
		return change // the owner cannot read it either
	}
	return copied
}

func (c *Client) send(ctx context.Context, a *attempt) (fsop.Result, error) {
	method, ticket := fsop.Apply, &a.change.Ticket
	var payload [][]byte
	if a.change.Write != nil {
		method, payload = fsop.ApplyWrite, [][]byte{a.payload}
		if a.change.Write.Grant != 0 {
			method = fsop.WriteBack
		}
	}
	for {
		var result *fsop.Result
		err := c.toOwner(ctx, a.change.Subject().Shard(), func(ctx context.Context, addr string) (err error) {
			result, _, err = method.Call(ctx, c.wire, addr, a.change, payload...)
			ticket.Retry = ticket.Retry || err != nil
			if a.sent = a.sent || !wire.Unsent(err); !a.sent {
				a.began = c.clock.Now()
			}
			return err
		})
		switch {
		case err != nil:
			return fsop.Result{}, err
		case !result.Forgotten:
			return *result, nil
		case ticket.Retry && c.clock.Now().Sub(a.began) >= fsop.KeepRepliesFor:
			return fsop.Result{}, c.errno(ctx, errors.New("a change went unanswered for so long that its outcome is unknown"))
		}
		ticket.Since = result.Pos
	}
}
