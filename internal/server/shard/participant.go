package shard

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// intentTimeout is how long a participant waits to be told an outcome before it asks.
const intentTimeout = 100 * time.Millisecond

// claimFor covers the pause before a transaction's next try, and its messages between zones.
const claimFor = maxRacePause + 200*time.Millisecond

func (o *owner) holds() namespace.Holds {
	if !RuleHold.Kept() {
		return nil
	}
	return o.transactions.holds
}

func (o *owner) handleQuery(ctx context.Context, q *namespace.Question) (*namespace.Fact, error) {
	fact := &namespace.Fact{}
	return fact, o.update(ctx, func(t *namespace.Txn) (err error) {
		*fact, err = t.Tell(*q)
		return err
	})
}

func (o *owner) prepare(ctx context.Context, req *prepareRequest) (*prepareReply, error) {
	var intent namespace.Intent
	err := o.apply(ctx, &edit{
		impatient: true,
		dryRun:    req.Rehearse,
		build: func(t *namespace.Txn) (err error) {
			var fresh bool
			o.unclaim(req.Steps)
			outranked := o.reserveNames(namesIn(req.Steps), req.Since)
			if intent, fresh, err = t.Prepare(req.Tx, req.Steps); fresh && outranked != nil && !req.Rehearse {
				return outranked
			}
			for i := 0; fresh && i < len(intent.Keys); i++ {
				if key := intent.Keys[i]; o.transactions.wanted[key] > 0 || o.isClaimed(key) {
					return namespace.ErrRaced
				}
			}
			return err
		},
		appended: func() { o.hold(&intent) },
	})
	if errors.Is(err, namespace.ErrRaced) {
		return &prepareReply{Raced: true, GaveWay: errors.Is(err, errGaveWay)}, nil
	}
	if named := intent.Vote.Named.Ino; err == nil && named != 0 {
		o.leases.NoteOpen(req.Client, []ident.Ino{named})
	}
	return &prepareReply{Vote: intent.Vote}, err
}

// claim keeps new intents from sharing a key, so that the transaction which has just lost to those holds finds a gap. A
// transaction waits for no hold, so wanted cannot count it. The caller holds o.mu.
func (o *owner) claim(key fsop.Key) {
	if !namespace.IsShared(key) {
		return
	}
	now := o.host.Clock.Now()
	maps.DeleteFunc(o.transactions.claims, func(_ fsop.Key, until clock.Instant) bool { return until <= now })
	o.transactions.claims[key] = now.Add(claimFor)
}

// unclaim comes before a try of steps, which claims again if it loses. The caller holds o.mu.
func (o *owner) unclaim(steps []namespace.Step) {
	maps.DeleteFunc(o.transactions.claims, func(key fsop.Key, _ clock.Instant) bool { return namespace.NeedUnheld(steps, key) })
}

func (o *owner) isClaimed(key fsop.Key) bool { return o.host.Clock.Now() < o.transactions.claims[key] }

// hold makes an intent hold back its keys, and sees to it that it is resolved. The caller holds o.mu.
func (o *owner) hold(intent *namespace.Intent) {
	for _, k := range intent.Keys {
		o.transactions.holds[k]++
	}
	tx, resolved := intent.Tx, make(chan struct{})
	o.transactions.intents[tx] = resolved
	o.spawn(func() {
		select {
		case <-resolved:
		case <-o.ctx.Done():
		case <-time.After(intentTimeout):
			o.retryUntilDone("resolve a transaction", func() error {
				outcome, err := ask(o.ctx, o.host, outcomeMethod, tx.Coordinator, &outcomeRequest{Tx: tx, Participant: o.id})
				if err == nil {
					_, err = o.finish(o.ctx, &finishRequest{Tx: tx, Prepared: outcome.Prepared})
				}
				return err
			})
		}
	})
}

// finish resolves an intent. Its holds last until the result is visible, since the client may already have its answer.
func (o *owner) finish(ctx context.Context, req *finishRequest) (*wire.Empty, error) {
	var intent *namespace.Intent
	return &wire.Empty{}, o.apply(ctx, &edit{
		settles: true,
		build: func(t *namespace.Txn) (err error) {
			intent, err = t.Finish(req.Tx, req.Prepared)
			return err
		},
		appended: func() {
			close(o.transactions.intents[req.Tx])
			delete(o.transactions.intents, req.Tx)
		},
		shown: func() {
			for _, k := range intent.Keys {
				decrement(o.transactions.holds, k)
			}
			o.wake()
		},
	})
}
