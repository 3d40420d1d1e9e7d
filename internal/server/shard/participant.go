package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// intentTimeout is how long a participant waits to be told an outcome before it asks.
const intentTimeout = 100 * time.Millisecond

// claimFor covers the pause before a transaction's next try, and its messages between zones.
const claimFor = maxRacePause + 200*time.Millisecond

// openIntent is what an owner keeps in memory of an intent that it has not resolved.
type openIntent struct {
	resolved chan struct{}
	project  ident.Project // It is the one whose usage the intent changes, if any.
}

// handleQuery tells a coordinator a fact about this shard's latest state, once that state is visible.
func (o *owner) handleQuery(ctx context.Context, q *namespace.Question) (*namespace.Fact, error) {
	fact := &namespace.Fact{}
	return fact, o.commits.Update(ctx, func(t *namespace.Txn) (err error) {
		*fact, err = t.Tell(*q)
		return err
	})
}

// prepare logs an intent for a transaction's steps on this shard, and votes. A rehearsal only waits for room and for the
// bucket.
func (o *owner) prepare(ctx context.Context, req *prepareRequest) (*prepareReply, error) {
	var intent namespace.Intent
	proposal := &commit.Proposal{
		Impatient: true,
		DryRun:    req.Rehearse,
		Build: o.losingToHolds(req.Steps, func(t *namespace.Txn) (err error) {
			var fresh bool
			o.unclaim(req.Steps)
			outranked := cmp.Or(o.reserveNames(namesIn(req.Steps), req.Since), inodeTurns{o}.check(req.Steps, req.Since))
			if intent, fresh, err = t.Prepare(req.Tx, req.Steps); fresh && outranked != nil && !req.Rehearse {
				return outranked
			}
			for i := 0; fresh && i < len(intent.Keys); i++ {
				if key := intent.Keys[i]; o.commits.Wanted(key) || o.isClaimed(key) { // A new intent must not prolong another's wait.
					return namespace.ErrRaced
				}
			}
			return err
		}),
		Staged: func() { o.hold(&intent) },
	}
	err := accountant{o}.withAllowance(ctx, func(refused *namespace.OverAllowanceError) error {
		err := o.commits.Propose(ctx, proposal)
		if _, short := errors.AsType[*namespace.OverAllowanceError](err); short && refused != nil {
			return syscall.EDQUOT
		}
		return err
	})
	if busy, is := errors.AsType[*busyInodeError](err); is {
		return &prepareReply{Raced: true, Busy: busy.ino}, nil
	} else if errors.Is(err, namespace.ErrRaced) {
		return &prepareReply{Raced: true, GaveWay: errors.Is(err, commit.ErrGaveWay)}, nil
	}
	if named := intent.Vote.Named.Ino; err == nil && named != 0 {
		o.leases.NoteOpen(req.Client, []ident.Ino{named})
	}
	return &prepareReply{Vote: intent.Vote}, err
}

// losingToHolds wraps the build of a transaction's record. A transaction has holds of its own, so waiting for another's
// could deadlock. It loses the race instead, and claims the key for its next try.
func (o *owner) losingToHolds(steps []namespace.Step, build func(*namespace.Txn) error) func(*namespace.Txn) error {
	return func(t *namespace.Txn) error {
		err := build(t)
		if held, is := err.(*namespace.HeldError); is { //nolint:errorlint // obstacles are returned bare
			if o.claim(held.Key); held.Key.Kind == fsop.KindAttr && namespace.NeedUnheld(steps, held.Key) {
				return &busyInodeError{held.Key.Ino}
			}
			return namespace.ErrRaced
		}
		return err
	}
}

// claim keeps new intents from sharing a key, so that the transaction which has just lost to those holds finds a gap. A
// transaction waits for no hold, so the pipeline does not count it as wanting one. The caller holds o.mu.
func (o *owner) claim(key fsop.Key) {
	if !namespace.IsShared(key) {
		return
	}
	now := o.host.Clock.Now()
	maps.DeleteFunc(o.transactions.claims, func(_ fsop.Key, until clock.Instant) bool { return until <= now })
	o.transactions.claims[key] = now.Add(claimFor)
}

// unclaim drops the claims on the keys that the steps need, before a try of them. The try claims again if it loses. The
// caller holds o.mu.
func (o *owner) unclaim(steps []namespace.Step) {
	maps.DeleteFunc(o.transactions.claims, func(key fsop.Key, _ clock.Instant) bool { return namespace.NeedUnheld(steps, key) })
}

func (o *owner) isClaimed(key fsop.Key) bool { return o.host.Clock.Now() < o.transactions.claims[key] }

// hold makes an intent hold back its keys, and sees to it that it is resolved. The caller holds o.mu.
func (o *owner) hold(intent *namespace.Intent) {
	o.commits.Hold(intent.Keys)
	tx, resolved := intent.Tx, make(chan struct{})
	o.transactions.intents[tx] = openIntent{resolved, intent.Growth.Project}
	if born := intent.Vote.Named; born.Ino == ident.NewIno(o.id, intent.Vote.Prepared) {
		o.transactions.newborn[born.Ino] = born
	}
	o.spawn(func() {
		select {
		case <-resolved:
		case <-o.ctx.Done():
		case <-time.After(intentTimeout):
			o.retryUntilDone("resolve a transaction", func() error { return resolve(o.ctx, o, &outcomeRequest{Tx: tx, Participant: o.id}) })
		}
	})
}

// resolve asks the coordinator for the outcome of an intent, and acts on it if there is one.
func resolve(ctx context.Context, o *owner, req *outcomeRequest) error {
	outcome, err := ask(ctx, o.host, outcomeMethod, req.Tx.Coordinator, req)
	if err == nil && !outcome.Running {
		_, err = o.finish(ctx, &finishRequest{Tx: req.Tx, Prepared: outcome.Prepared, Published: outcome.Published, Attempt: outcome.Attempt})
	}
	return err
}

// finish resolves an intent. Its holds last until the result is visible, since the client may already have its answer.
func (o *owner) finish(ctx context.Context, req *finishRequest) (*wire.Empty, error) {
	var intent *namespace.Intent
	return &wire.Empty{}, o.commits.Propose(ctx, &commit.Proposal{
		Exempt: true,
		Maker:  &lease.Maker{Counted: true},
		Build: func(t *namespace.Txn) (err error) {
			intent, err = t.Finish(req.Tx, namespace.Verdict{Prepared: req.Prepared, Published: req.Published, Attempt: req.Attempt})
			return err
		},
		Staged: func() {
			close(o.transactions.intents[req.Tx].resolved)
			delete(o.transactions.intents, req.Tx)
		},
		Published: func() {
			delete(o.transactions.newborn, ident.NewIno(o.id, intent.Vote.Prepared))
			o.commits.Release(intent.Keys)
		},
	})
}
