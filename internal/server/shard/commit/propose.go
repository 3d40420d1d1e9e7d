package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Impatience is how long a proposal that holds others back waits for room in the journal, or for the bucket.
const Impatience = time.Second

var (
	// ErrGaveWay means that an Impatient proposal has stopped waiting.
	ErrGaveWay = fmt.Errorf("a transaction has given way: %w", namespace.ErrRaced)
	// ErrPastDeadline means that a proposal ForCaller was not logged, because its call was no longer wanted.
	ErrPastDeadline = errors.New("the caller may have given the change up")
)

// Proposal is one use of the latest state, which may add a record to the log. Its functions run under the shard's lock.
type Proposal struct {
	// Build may run several times. Nothing is logged if it returns an error, or writes nothing.
	Build   func(*namespace.Txn) error
	Payload []byte

	// Maker and Resizes are for Env.Revoke. They name the client of a change, and the file whose size it may change.
	Maker   *lease.Maker
	Resizes Resize

	// Answer, if set, runs when the record is in the store and about to enter the log. It may call MarkEarly.
	Answer func(*Record, *namespace.Txn)
	// Staged, if set, runs just after the record has entered the log.
	Staged func()
	// Published, if set, runs as the record becomes visible.
	Published func()

	// Credit, if set, is the room that the caller has had admitted, and says whose turn a wait for more takes.
	Credit *Credit
	// Exempt means that the record needs no admission. It is only for a record that empties the journal, or that ends
	// what an admitted record began. A pause holds back an exempt record like any other.
	Exempt bool
	// At, unless zero, is the only position that the record may take. No pause holds it back: it fails with wire.Stale instead.
	At ident.Pos
	// Impatient is for a transaction that has holds of its own. It fails with ErrGaveWay if it has to wait long for room
	// or for the bucket.
	Impatient bool
	// DryRun waits for room and for the bucket as long as that takes, and then logs nothing.
	DryRun bool
	// ForCaller means that the record is a client's change, which is logged only while its call is wanted.
	ForCaller bool
}

// Resize names a file whose size may change, and the client that changes it.
type Resize struct {
	Client ident.Client
	Ino    ident.Ino
}

// Propose returns once all that the proposal has written or read may be told to anyone. That goes for its errors too.
// Once its record is in the log, ctx no longer matters.
func (p *Pipeline) Propose(ctx context.Context, proposal *Proposal) error {
	r, err := p.Submit(ctx, proposal)
	if r != nil {
		return p.Settle(ctx, r)
	}
	return err
}

// Update is Propose for a proposal that has nothing but a Build.
func (p *Pipeline) Update(ctx context.Context, build func(*namespace.Txn) error) error {
	return p.Propose(ctx, &Proposal{Build: build})
}

// Submit is the first half of Propose. If the proposal makes a record, Submit returns it as soon as it is on its way to
// the replicas, and the caller must pass it to Settle or SettleLater. Otherwise Submit returns as Propose does.
func (p *Pipeline) Submit(ctx context.Context, proposal *Proposal) (*Record, error) {
	proposal.Credit = cmp.Or(proposal.Credit, &Credit{})
	credit := proposal.Credit
	var loaded tier.Hold
	var keepCreditUntil time.Time
	for waiting := ctx; ; {
		r := &Record{trace: calltrace.From(ctx)}
		var result outcome
		p.writers.run(func() { result = p.outcomeOf(p.buildAndStage(ctx, proposal, r)) })
		if r.pos != 0 {
			credit.GiveBack()
			loaded.Release()
			r.trace.Mark(calltrace.Work)
			p.log.Send()
			return r, nil
		}
		// A proposal needs both loaded metadata and credit. Waiting for credit releases the metadata, so releasing the
		// credit during every load could loop for ever. New credit is therefore kept through loads for a short while.
		if result.isCold() && time.Now().Before(keepCreditUntil) {
			brief, cancel := context.WithDeadline(waiting, keepCreditUntil)
			again, _ := p.waitOut(brief, &loaded, result)
			if cancel(); !again { // The next load has all the time that it needs, and its failure counts.
				keepCreditUntil = time.Time{}
			}
			continue
		}
		credit.GiveBack()
		if (result.isCold() || result.lacksRoom()) && proposal.Impatient && !proposal.DryRun && waiting == ctx {
			var cancel context.CancelFunc
			waiting, cancel = context.WithTimeout(ctx, Impatience)
			defer cancel()
		}
		again, err := p.waitOut(waiting, &loaded, result)
		if keepCreditUntil = (time.Time{}); credit.bytes > 0 { // The wait was for room.
			keepCreditUntil = time.Now().Add(Impatience)
		}
		if again {
			continue
		}
		if err != nil && waiting.Err() != nil && ctx.Err() == nil {
			err = ErrGaveWay
		}
		if !p.MayReply() {
			return nil, p.env.NotOwner()
		}
		return nil, cmp.Or(p.AwaitVisible(ctx, r.after), err)
	}
}

// buildAndStage tries a proposal once, and gives r a position if it has staged a record. The caller holds the lock.
func (p *Pipeline) buildAndStage(ctx context.Context, proposal *Proposal, r *Record) error {
	switch {
	case p.env.Gone():
		return p.env.NotOwner()
	case proposal.At != 0:
		if proposal.At != p.last+1 && RuleOnlyAt.Kept() || p.Suspended() {
			return wire.Errorf(wire.Stale, "the log of shard %d has gone on, or is suspended", p.shard)
		}
	case p.Paused() || p.Suspended():
		return errPaused
	}
	state := &latestMap{pipeline: p, reader: r}
	latest := namespace.View{Map: state, Holds: p.enforcedHolds(), Together: tier.Together}
	t := namespace.Begin(latest, p.summary, p.shard, p.last+1, p.clock.Wall())
	t.Raise(p.env.Level())
	if err := proposal.Build(t); err != nil || t.Err() != nil {
		return cmp.Or(t.Err(), err)
	}
	header := t.Header()
	if header == nil {
		return nil
	}
	// Nothing may fail once the store has begun to change, so the values that will be overwritten are read first.
	before := make([][]byte, 0, 8)
	for key := range t.Writes {
		if t.IsNew(key) && namespace.Observable(key) {
			before = append(before, nil)
		} else if namespace.Observable(key) {
			value, err := state.stored(key)
			if err != nil {
				return err
			}
			before = append(before, value)
		}
	}
	if len(header) > volume.MaxHeader {
		return wire.Errorf(wire.Invalid, "a change would take %d bytes of the journal, and a record holds %d", len(header), volume.MaxHeader)
	}
	if !proposal.Exempt {
		if err := p.ensureCredit(proposal, len(header)+len(proposal.Payload)); err != nil || proposal.DryRun {
			return err
		}
	}
	if r.logged = p.clock.Now(); proposal.ForCaller && !wire.Wanted(ctx) && RuleWanted.Kept() {
		return ErrPastDeadline
	}
	p.stage(proposal, r, t, header, before)
	return nil
}

// stage puts a record in the store and the log, and hides it from readers. The values in before are those of its
// observable keys, in the order of its writes. The caller holds the lock.
func (p *Pipeline) stage(proposal *Proposal, r *Record, t *namespace.Txn, header []byte, before [][]byte) {
	p.last++
	r.pos, r.outdated, r.Emptied, r.onPublish = p.last, t.Outdated, t.Emptied, proposal.Published
	r.images = make([]image, 0, len(before))
	r.recall = p.env.Revoke(proposal, r, t)
	for key, value := range t.Writes {
		if namespace.Observable(key) {
			p.pending.hide(r, key, before[len(r.images)], value)
		}
		p.set(key, value)
	}
	if proposal.Answer != nil {
		proposal.Answer(r, t)
	}
	if pos := p.log.Stage(header, proposal.Payload); pos != r.pos {
		panic(fmt.Sprintf("commit: positions must rise by one, but in shard %d the log gave %d after %d", p.shard, pos, r.pos-1))
	}
	p.pending.add(r)
	p.env.Staged(r.pos, len(header), p.summary)
	p.summary = t.Summary
	if proposal.Staged != nil {
		proposal.Staged()
	}
}
