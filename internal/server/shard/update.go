package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// edit is one use of the latest state, which may add a record to the log.
type edit struct {
	// build runs under o.mu, perhaps several times. If it returns an error, nothing is appended.
	build   func(*namespace.Txn) error
	payload []byte
	resizes holding // see change
	maker   *maker  // if the record is a client's change
	// appended, if set, runs under o.mu just after the record has got its position.
	appended func()
	// shown, if set, runs under o.mu as the record becomes visible.
	shown func()
	// impatient is for a transaction that has holds of its own. It loses a race to another's hold, and gives way if it has
	// to wait long for room or for the bucket.
	impatient bool
	// dryRun waits for those as long as it takes, and then appends nothing.
	dryRun bool
	// forCaller means that the record is a client's change, which is logged only while its call is wanted.
	forCaller bool
	// detach, which build may set, has apply return as soon as the record is on its way, unless it revokes leases.
	// The caller must then settle the change that is left in unsettled.
	detach    bool
	unsettled *change
	// credit, if set, is what the caller has had admitted, and says whose turn a wait for more takes.
	credit *credit
	// settles means that the record ends what an admitted one began, and so needs no admission.
	settles bool
}

func (o *owner) update(ctx context.Context, build func(*namespace.Txn) error) error {
	return o.apply(ctx, &edit{build: build})
}

// apply returns once all that the edit has written or read may be told to anyone. That goes for its errors too.
// Once a record is appended, ctx no longer matters.
func (o *owner) apply(ctx context.Context, e *edit) error {
	var loaded tier.Hold
	e.credit = cmp.Or(e.credit, &credit{})
	var keepCreditUntil time.Time
	for waiting := ctx; ; {
		c := &change{trace: calltrace.From(ctx)}
		o.mu.Lock()
		err := o.buildAndStage(ctx, e, c)
		if c.pos != 0 {
			o.mu.Unlock()
			e.credit.giveBack()
			loaded.Release()
			c.trace.Mark(calltrace.Work)
			o.log.Send()
			if e.detach && c.recall == nil && RuleCommitFirst.Kept() {
				e.unsettled = c
				return nil
			}
			wire.WillWait(ctx)
			return o.settle(c, e.shown)
		}
		// What was loaded is let go during a wait for room. If the credit were always let go during a load, neither need end.
		if _, cold := err.(*tier.Cold); cold && time.Now().Before(keepCreditUntil) { //nolint:errorlint // obstacles are returned bare
			brief, cancel := context.WithDeadline(waiting, keepCreditUntil)
			again, _ := o.unlockAndWait(brief, &loaded, err)
			if cancel(); !again { // the next load has all the time it needs, and its failure counts
				keepCreditUntil = time.Time{}
			}
			continue
		}
		e.credit.giveBack()
		switch obstacle := err.(type) { //nolint:errorlint // obstacles are returned bare
		case *namespace.HeldError:
			if e.impatient {
				o.claim(obstacle.Key)
				err = namespace.ErrRaced
			}
		case *tier.Cold, *noRoomError:
			if e.impatient && !e.dryRun && waiting == ctx {
				var cancel context.CancelFunc
				waiting, cancel = context.WithTimeout(ctx, impatience)
				defer cancel()
			}
		}
		again, err := o.unlockAndWait(waiting, &loaded, err)
		if keepCreditUntil = (time.Time{}); e.credit.bytes > 0 { // it has just waited for room
			keepCreditUntil = time.Now().Add(impatience)
		}
		if again {
			continue
		}
		if err != nil && waiting.Err() != nil && ctx.Err() == nil {
			err = errGaveWay
		}
		if !o.mayReply() {
			return o.notOwnerError()
		}
		return cmp.Or(o.awaitVisible(ctx, c.after), err)
	}
}

// impatience is how long an edit that holds others back waits for room, or for the bucket.
const impatience = time.Second

var (
	errPaused       = errors.New("the shard is about to be handed off")
	errGaveWay      = fmt.Errorf("a transaction has given way: %w", namespace.ErrRaced)
	errPastDeadline = errors.New("the caller may have given the change up")
)

// buildAndStage runs an edit, and appends its record if it has one. The caller holds o.mu.
func (o *owner) buildAndStage(ctx context.Context, e *edit, c *change) error {
	switch {
	case o.gone():
		return o.notOwnerError()
	case o.paused || o.tiering.stranded.Load() || o.log.MustSkip() && !o.lacksRoot():
		return errPaused
	}
	view := namespace.View{Map: &latestMap{owner: o, change: c}, Holds: o.holds()}
	t := namespace.Begin(view, o.summary, o.id, o.last+1, o.host.Clock.Wall())
	t.Raise(o.host.config.Load().Level)
	if err := e.build(t); err != nil {
		return err
	}
	header := t.Header()
	if header == nil {
		return nil
	}
	// Nothing may fail once the store has begun to change, so read what is overwritten first.
	var before [][]byte
	for key := range t.Writes {
		if namespace.Observable(key) {
			value, err := o.store.Get(key)
			if err != nil {
				return err
			}
			before = append(before, value)
		}
	}
	if len(header) > volume.MaxHeader {
		return wire.Errorf(wire.Invalid, "a change would take %d bytes of the journal, and a record holds %d", len(header), volume.MaxHeader)
	}
	if !e.settles && !holdsFlushLock(ctx) {
		if err := o.ensureCredit(e, len(header)+len(e.payload)); err != nil || e.dryRun {
			return err
		}
	}
	if c.logged = o.host.Clock.Now(); e.forCaller && !wire.Wanted(ctx) && RuleWanted.Kept() {
		return errPastDeadline
	}

	o.last++
	c.pos, c.outdated, c.emptied = o.last, t.Outdated, t.Emptied
	if e.resizes.ino != 0 && (t.Resized || t.GivenAway) || slices.Contains(c.outdated, fsop.DataKey(e.resizes.ino)) && o.restsOnUnheardSize(c, e.resizes) {
		c.resizes, c.resized = e.resizes, t.Resized
	}
	for _, key := range c.outdated { // whoever gives up its lease may still have the file open
		if key.Kind == fsop.KindAttr {
			o.leases.NoteHolders(key.Ino)
		}
	}
	m := cmp.Or(e.maker, &maker{})
	m.Spared = nil
	c.recall = o.leases.RevokeFor(&m.Maker, c.outdated)
	for key, value := range t.Writes {
		if namespace.Observable(key) {
			o.pending.hide(c, key, before[len(c.images)], value)
		}
		o.set(key, value)
	}
	if m.answer != nil {
		o.answerMaker(m, c, t)
	}
	o.log.Stage(header, e.payload)
	o.pending.add(c)
	o.tiering.headers.add(len(header))
	if o.summary.Patches == 0 {
		o.oldestPatch = c.pos
	}
	o.summary = t.Summary
	if e.appended != nil {
		e.appended()
	}
	return nil
}

// settle sees an appended change through. It fails only if the owner ends, and the outcome is then unknown.
func (o *owner) settle(c *change, shown func()) error {
	announced, err := o.commitAndPublish(c, shown)
	if err != nil {
		return err
	}
	defer c.trace.Mark(calltrace.Revoke)
	return o.awaitAnnounced(announced)
}

// commitAndPublish returns once a change is visible. It may be acknowledged after awaitAnnounced.
func (o *owner) commitAndPublish(c *change, shown func()) (announced *lease.Recall, _ error) {
	if RuleCommitFirst.Kept() {
		if err := o.log.Wait(o.ctx, c.pos); err != nil {
			o.cancel(errFenced)
			return nil, o.notOwnerError()
		}
	}
	if c.trace.Mark(calltrace.Commit); c.recall != nil {
		if c.recall.Wait(o.ctx) != nil {
			return nil, o.notOwnerError()
		}
		c.trace.Mark(calltrace.Revoke)
	}
	o.mu.Lock()
	for event := firstHidden(c.after); event != nil; event = firstHidden(c.after) {
		o.mu.Unlock()
		if o.await(o.ctx, event) != nil {
			return nil, o.notOwnerError()
		}
		c.trace.Mark(calltrace.Others)
		o.mu.Lock()
	}
	o.pending.show(c)
	announced = o.announceSize(c)
	o.emptied = append(o.emptied, c.emptied...)
	for _, im := range c.images {
		if namespace.IsLocks(im.key) {
			o.wake()
		}
	}
	if shown != nil {
		shown()
	}
	o.mu.Unlock()
	if c.recall.Close() != nil {
		return nil, o.notOwnerError()
	}
	return announced, nil
}

// settleLater settles a change that revokes nothing, and passes on the outcome. No goroutine waits for the commit.
func (o *owner) settleLater(c *change, done func(error)) {
	o.log.Then(c.pos, func() {
		o.mu.Lock()
		mustWait := firstHidden(c.after) != nil
		o.mu.Unlock()
		if mustWait {
			go func() { done(o.settle(c, nil)) }()
		} else if announced, err := o.commitAndPublish(c, nil); announced != nil {
			go func() {
				err := o.awaitAnnounced(announced)
				c.trace.Mark(calltrace.Revoke)
				done(err)
			}()
		} else {
			done(err)
		}
	})
}

func (o *owner) awaitVisible(ctx context.Context, changes []*change) error {
	for len(changes) > 0 {
		o.mu.Lock()
		event := firstHidden(changes)
		o.mu.Unlock()
		if event == nil {
			break
		}
		if err := o.await(ctx, event); err != nil {
			return err
		}
		calltrace.From(ctx).Mark(calltrace.Others)
	}
	return nil
}

// unlockAndWait releases o.mu. If err is an obstacle that passes, it waits for that and asks for another try.
// Otherwise it returns err. loaded keeps what cold tries in a row have needed, and is empty after any other outcome.
func (o *owner) unlockAndWait(ctx context.Context, loaded *tier.Hold, err error) (again bool, _ error) {
	if cold, isCold := err.(*tier.Cold); isCold { //nolint:errorlint // obstacles are returned bare
		o.mu.Unlock()
		wire.WillWait(ctx)
		defer calltrace.From(ctx).Mark(calltrace.Bucket)
		if err = cold.Load(ctx, loaded); err != nil {
			loaded.Release()
		} else if loaded.Fetched() {
			o.coldUntil.Store(int64(o.host.Clock.Now().Add(coldFor)))
		}
		return err == nil, err
	}
	loaded.Release()
	woken, stage := o.woken, calltrace.Others
	switch obstacle := err.(type) { //nolint:errorlint // obstacles are returned bare
	case *noRoomError:
		o.mu.Unlock()
		wire.WillWait(ctx)
		stage, err = calltrace.Room, o.awaitRoom(ctx, obstacle.credit, obstacle.bytes, obstacle.isData)
	case *earlyError:
		o.mu.Unlock()
		err = o.await(ctx, obstacle.visible)
	case *overdueError:
		o.mu.Unlock()
		err = o.await(ctx, obstacle.visible)
	case *namespace.HeldError:
		o.transactions.wanted[obstacle.Key]++
		o.mu.Unlock()
		err = o.await(ctx, woken)
		o.mu.Lock()
		decrement(o.transactions.wanted, obstacle.Key)
		o.mu.Unlock()
	default:
		o.mu.Unlock()
		if !errors.Is(err, errPaused) {
			return false, err
		}
		stage, err = calltrace.Shard, o.await(ctx, woken)
	}
	calltrace.From(ctx).Mark(stage)
	return err == nil, err
}

// mayReply reports whether what was read before the call was current: no other owner can have begun yet.
func (o *owner) mayReply() bool {
	return o.host.Clock.Now() < o.log.LeaseUntil() || !RuleCheckLease.Kept()
}

// view runs read, perhaps several times, under o.mu on the state that readers may see.
func (o *owner) view(ctx context.Context, read func(namespace.View) error) error {
	var loaded tier.Hold
	var awaited []fsop.Key
	defer func() {
		if awaited != nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			for _, key := range awaited {
				decrement(o.pending.awaited, key)
			}
		}
	}()
	for arrived := o.host.Clock.Now(); ; {
		o.mu.Lock()
		o.pending.dueBy = arrived.Add(-clock.LeaseTerm)
		o.lateRead = o.host.Clock.Now().Sub(arrived) > lateAfter
		if o.gone() {
			o.mu.Unlock()
			loaded.Release()
			return o.notOwnerError()
		}
		err := read(namespace.View{Map: (*visibleMap)(o), Holds: o.holds(), Settled: o.pending.settled, SalvagedAt: o.summary.SalvagedAt})
		if early, is := errors.AsType[*earlyError](err); is {
			awaited = append(awaited, early.key)
			o.pending.awaited[early.key]++
		}
		again, err := o.unlockAndWait(ctx, &loaded, err)
		if again {
			continue
		}
		if !o.mayReply() {
			return o.notOwnerError()
		}
		return err
	}
}
