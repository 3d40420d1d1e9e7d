package fsclient

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// RuleSeeOut keeps a change from taking effect after its call has ended.
var RuleSeeOut = rule.Declare("a call whose change has no answer withdraws it, or waits until it is over")

const (
	// inquireEvery keeps the outcome of a change that waits for room known, however long that takes.
	inquireEvery = fsop.KeepRepliesFor / 4
	// largestResent is the payload that costs less to send in vain than to ask first whether an owner is there.
	largestResent = 16 << 10
)

var errOutcomeUnknown = errors.New("a change went unanswered for so long that its outcome is unknown")

var errShutOutInDoubt = errors.New("this client was shut out before a change was answered, so its outcome is unknown")

// delivery is one change, from its ticket to its answer.
type delivery struct {
	client *Client
	shard  ident.Shard
	change *fsop.Change
	// overAt is when no try that has ended without an answer can still take effect. It is zero if there is none.
	overAt clock.Instant
	// renewal came with the answer, if anything did, and granted is the part of it that the holder took.
	renewal *fsop.Renewal
	granted lease.Granted

	mu       sync.Mutex
	unmadeAt clock.Instant // when the change was last known not to have been made
	// since is the latest position at which an inquiry has shown that, or zero. The receipt, if any, has it too.
	since   ident.Pos
	receipt *Receipt // which is another call's once this has ended
	ended   bool
}

// deliver sends a change until it has an answer, or has been given up and is over.
func (c *Client) deliver(ctx context.Context, change *fsop.Change, payload []byte, began clock.Instant, receipt *Receipt) (fsop.Result, error) {
	if !c.begin() {
		return fsop.Result{}, syscall.ENOTCONN
	}
	defer c.running.Done()
	d := &delivery{client: c, shard: change.Subject().Shard(), change: change, unmadeAt: began, receipt: receipt}
	if change.Ticket.Retry { // an earlier process has sent it
		d.doubt()
	} else if err := d.refreshSince(ctx); err != nil {
		return fsop.Result{}, err
	}
	first := fsop.Inquiry{Shard: d.shard, Ticket: change.Ticket}
	defer time.AfterFunc(inquireEvery, func() { d.keepInquiring(first) }).Stop()
	defer d.end()

	surrendered := c.surrender(change)
	defer func() { c.renew(surrendered, d.renewal, d.granted) }()

	result, err := d.send(ctx, payload)
	if err == nil || d.overAt == 0 || !RuleSeeOut.Kept() {
		return result, err
	}
	switch made, answered := d.withdraw(); {
	case made != nil:
		return *made, nil
	case !answered && errors.Is(err, syscall.EACCES): // That would say that nothing has changed, but the nodes no longer tell.
		err = c.errno(ctx, errShutOutInDoubt)
	}
	return fsop.Result{}, err
}

func (d *delivery) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ended, d.receipt = true, nil
}

func (d *delivery) hasEnded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ended
}

// refreshSince asks the owner only if the client has neither read nor changed anything on the shard for minutes.
func (d *delivery) refreshSince(ctx context.Context) error {
	c, shard := d.client, d.shard
	pos, recent := c.tickets.recentPos(shard, c.clock.Now())
	if !recent {
		reply, err := call(ctx, c, fsop.Inquire, shard, &fsop.Inquiry{Shard: shard, Ticket: d.change.Ticket})
		if err != nil {
			return err
		}
		pos = reply.Result.Pos
		c.tickets.notePos(shard, pos, c.clock.Now())
	}
	d.change.Ticket.Since = pos
	return nil
}

func (d *delivery) doubt() {
	d.change.Ticket.Retry, d.overAt = true, d.client.clock.Now().Add(fsop.OverAfter)
}

func (d *delivery) send(ctx context.Context, payload []byte) (fsop.Result, error) {
	c, ticket, shard := d.client, &d.change.Ticket, d.shard
	for firstSent := clock.Instant(0); ; {
		var result *fsop.Result
		var sent clock.Instant
		copiesSent := 0
		err := c.toOwner(ctx, shard, func(ctx context.Context, addr string) (err error) {
			sent, result = c.clock.Now(), nil
			if firstSent = cmp.Or(firstSent, sent); len(payload) > largestResent {
				d.change.Waited = sent.Sub(firstSent)
			}
			if copiesSent >= 2 && len(payload) > largestResent {
				result, err = d.inquire(ctx, addr, &fsop.Inquiry{Shard: shard, Ticket: *ticket})
			}
			if result == nil && err == nil {
				if result, err = d.try(ctx, addr, payload, sent); !wire.Unsent(err) {
					copiesSent++
				}
			}
			if wire.Is(err, wire.Posix) { // a refusal binds every try
				d.overAt = 0
			}
			return err
		})
		switch {
		case err != nil:
			return fsop.Result{}, err
		case !result.Forgotten:
			c.tickets.notePos(shard, result.Pos, sent)
			c.noteOwnChange(d.change.Subject(), result.Pos)
			return *result, nil
		case d.catchUp(ticket):
			continue
		case !d.learnUnmade(sent, ticket.Retry):
			return fsop.Result{}, c.errno(ctx, errOutcomeUnknown)
		}
		ticket.Since = result.Pos
	}
}

func (d *delivery) try(ctx context.Context, addr string, payload []byte, now clock.Instant) (*fsop.Result, error) {
	method := fsop.Apply
	if write := d.change.Write; write != nil && write.Grant != 0 {
		method = fsop.WriteBack
	} else if write != nil && write.OnlyAtEnd {
		method = fsop.ApplyWriteAtEnd
	} else if write != nil {
		method = fsop.ApplyWrite
	} else if d.change.NeedsPut() {
		method = fsop.Put
	}
	c, ticket := d.client, d.change.Ticket
	lane, placed := anyLane, (func())(nil)
	if l := linkOf(ctx, d.change); l != nil {
		lane, placed = l.lane, l.markSent
	} else if queued, numbered := ctx.Value(queuedKey{}).(*queuedWrite); numbered && method == fsop.WriteBack {
		leave, err := queued.awaitTurn(ctx, addr)
		if err != nil {
			return nil, err
		}
		defer leave()
		lane, placed = wire.Saving, func() { queued.sent(); leave() }
	}
	if lane != anyLane || method == fsop.ApplyWrite || method == fsop.Put {
		method.Lane = c.writeLanes.enter(addr, lane, len(payload))
		defer c.writeLanes.leave(addr, method.Lane, len(payload))
	}
	early := &earlyAnswer{}
	if !ticket.Retry {
		d.learnUnmade(now, false)
		early = c.early.expect(ticket)
		defer c.early.forget(ticket)
	}
	ask := c.holder.Ask()
	reply, err := method.CallUnless(ctx, c.wire, addr, d.change, early.committed, placed, payload)
	if errors.Is(err, wire.ErrForestalled) {
		reply, err = &early.reply, nil
		c.earlyAnswers.Add(1)
	}
	if err != nil {
		if !wire.Unsent(err) && !wire.Is(err, wire.Denied) {
			d.doubt()
		}
		if !ticket.Retry && (ctx.Err() != nil || wire.Is(err, wire.Unreachable)) {
			c.holder.Follow(addr)
		}
		return nil, err
	}
	c.writeLeases.uplink.noteAnswer(c, d.shard, method == fsop.WriteBack, len(payload))
	if reply.Watched {
		c.drafts.noteWatched(&reply.Attr)
	}
	if reply.Contended && c.background != nil {
		c.background.noteContended(c.clock.Now())
	}
	if d.renewal = reply.Renewal; d.renewal != nil {
		d.granted = c.holder.Accept(ask, d.shard, addr, c.withoutInherited(d.shard, now, d.renewal.Grant))
	}
	return &reply.Result, nil
}

// learnUnmade takes in that the change had no answer at some moment after asked. If the shard may have forgotten
// answers, that shows something only while this one's would still be kept.
func (d *delivery) learnUnmade(asked clock.Instant, forgotten bool) (known bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if known = !forgotten || d.client.clock.Now().Sub(d.unmadeAt) < fsop.KeepRepliesFor; known {
		d.unmadeAt = max(d.unmadeAt, asked)
	}
	return known
}

// advance takes in a position at which the change had not been made. However long it waits, a shard must then serve for
// minutes more before it can forget a later answer.
func (d *delivery) advance(since ident.Pos) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since = max(d.since, since); d.receipt != nil {
		d.receipt.since.Store(uint64(d.since))
	}
}

// catchUp gives a ticket the latest such position, and reports whether it had an earlier one.
func (d *delivery) catchUp(ticket *fsop.Ticket) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	earlier := ticket.Since < d.since
	ticket.Since = max(ticket.Since, d.since)
	return earlier
}

// inquire returns the change's result, or nil if it has none.
func (d *delivery) inquire(ctx context.Context, addr string, inquiry *fsop.Inquiry) (*fsop.Result, error) {
	asked := d.client.clock.Now()
	d.catchUp(&inquiry.Ticket)
	reply, _, err := fsop.Inquire.Call(ctx, d.client.wire, addr, inquiry)
	switch {
	case err != nil:
		return nil, err
	case reply.Made:
		return &reply.Result, nil
	}
	if d.learnUnmade(asked, reply.Result.Forgotten) {
		d.advance(reply.Result.Pos)
	}
	return nil, nil
}

// inquireOfOwner is inquire wherever the shard is. A refusal of the change counts as an answer.
func (d *delivery) inquireOfOwner(ctx context.Context, inquiry fsop.Inquiry) (result *fsop.Result, answered bool) {
	err := d.client.router.Do(ctx, inquiry.Shard, func(ctx context.Context, addr string) (err error) {
		result, err = d.inquire(ctx, addr, &inquiry)
		return err
	})
	return result, err == nil || wire.Is(err, wire.Posix)
}

func (d *delivery) keepInquiring(inquiry fsop.Inquiry) {
	for life := d.client.life; !d.hasEnded() && life.Err() == nil; {
		ctx, cancel := context.WithTimeout(life, inquireEvery)
		d.inquireOfOwner(ctx, inquiry)
		<-ctx.Done()
		cancel()
	}
}

// withdraw returns once the change has either happened or never will. It gives the result if it is known to have, and says whether an owner has answered.
// A lock is followed up for as long as the client lives, since the client must know which locks it holds.
func (d *delivery) withdraw() (made *fsop.Result, answered bool) {
	c, isLock := d.client, d.change.SetLock != nil
	ctx := c.life
	if !isLock {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.overAt.Sub(c.clock.Now()))
		defer cancel()
	}
	made, answered = d.inquireOfOwner(ctx, fsop.Inquiry{Shard: d.shard, Ticket: d.change.Ticket, Withdraw: true})
	// A closed client's locks lapse, and nothing is done under them.
	for !answered && !isLock && c.clock.Now() < d.overAt {
		time.Sleep(d.overAt.Sub(c.clock.Now()))
	}
	return made, answered
}
