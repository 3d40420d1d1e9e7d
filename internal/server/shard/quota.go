package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// RuleResolveBeforeYield keeps a project from refusing the room that a removal has made.
var RuleResolveBeforeYield = rule.Declare("a shard answers a recall only after it has resolved the transactions that have ended")

// quota is what an owner keeps in memory of its allowance in one project. All who wait for more share one draw.
type quota struct {
	// The owner's mu guards these two.
	waiting []*namespace.OverAllowanceError
	recall  *project.Recall // It is the last one, or nil.

	drawing *semaphore.Weighted
	draws   atomic.Uint64  // It counts those that have begun.
	refusal *project.Grant // It answered the last draw, or is nil. drawing guards it.

	bank bank
}

func (o accountant) quota(id ident.Project) *quota {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.accounting.quotas[id] == nil {
		o.accounting.quotas[id] = &quota{drawing: semaphore.NewWeighted(1), bank: bank{granting: semaphore.NewWeighted(wholeBank)}}
	}
	return o.accounting.quotas[id]
}

// draw asks the bank for the allowance that a change lacks. Unless it fails with EDQUOT, the change is worth another try.
func (o accountant) draw(ctx context.Context, q *quota, short *namespace.OverAllowanceError) error {
	wire.WillWait(ctx)
	came := q.draws.Load()
	if err := q.drawing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.drawing.Release(1)
	var draw *project.Draw
	refused := q.draws.Load() > came && q.refusal != nil && !short.More.Within(q.refusal.Left)
	if err := o.commits.Update(ctx, func(t *namespace.Txn) error { draw = t.DrawFor(short); return nil }); err != nil || draw == nil {
		return err
	} else if refused {
		return syscall.EDQUOT
	}
	q.draws.Add(1)
	q.refusal = nil
	grant, err := ask(ctx, o.host, project.DrawOnBank, short.Project.Top().Shard(), draw)
	if err != nil {
		return err
	} else if grant.Refused {
		q.refusal = grant
		return syscall.EDQUOT
	}
	return o.commits.Update(ctx, func(t *namespace.Txn) error { t.Accept(short.Project, grant); return nil })
}

// withAllowance repeats a try while it fails for want of an allowance. Once the bank has refused, it tells the try so, which
// then fails with EDQUOT unless it finds room after all.
func (o accountant) withAllowance(ctx context.Context, try func(refused *namespace.OverAllowanceError) error) error {
	err := try(nil)
	for {
		short, is := err.(*namespace.OverAllowanceError) //nolint:errorlint // obstacles are returned bare
		if !is {
			return err
		}
		q := o.quota(short.Project)
		o.mu.Lock()
		q.waiting = append(q.waiting, short)
		o.mu.Unlock()
		if err = o.draw(ctx, q, short); err == nil {
			err = try(nil)
		} else if errors.Is(err, syscall.EDQUOT) {
			err = try(short)
		}
		o.mu.Lock()
		q.waiting = slices.DeleteFunc(q.waiting, func(other *namespace.OverAllowanceError) bool { return other == short })
		o.mu.Unlock()
	}
}

// reportUsage has the bank learn of a write-back or a bequest, which takes its room without asking. It does not block, since a mount
// whose write-backs are held up can lose the later ones.
func (o accountant) reportUsage(id ident.Project) {
	q := o.quota(id)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spawn(func() {
		_ = o.draw(o.ctx, q, &namespace.OverAllowanceError{Project: id, More: project.Usage{Bytes: 1}})
	})
}

// resolveEnded resolves the project's intents whose transactions have ended, since their clients may have their answers.
// It must not wait for the others: one of their participants may be waiting for the bank.
func (o accountant) resolveEnded(ctx context.Context, id ident.Project) error {
	var calls errgroup.Group
	o.mu.Lock()
	intents := maps.Clone(o.transactions.intents)
	o.mu.Unlock()
	for tx, intent := range intents {
		if intent.project == id && RuleResolveBeforeYield.Kept() {
			wire.WillWait(ctx)
			calls.Go(func() error { return resolve(ctx, o.owner, &outcomeRequest{Tx: tx, Participant: o.id, AtOnce: true}) })
		}
	}
	return calls.Wait()
}

func (o accountant) yield(ctx context.Context, recall *project.Recall) (*project.Holding, error) {
	if err := o.resolveEnded(ctx, recall.Project); err != nil {
		return nil, err
	}
	held, q, follows := new(project.Holding), o.quota(recall.Project), false
	return held, o.updateCommitted(ctx, func(t *namespace.Txn) error {
		if q.recall != recall { // A record is built again after each wait for the bucket.
			follows, q.recall = q.recall != nil && q.recall.Round+1 == recall.Round, recall
		}
		if *held = t.Yield(recall, q.waiting); !follows { // It may then cover only the time since this round began.
			held.Least = project.Usage{}
		}
		return nil
	})
}
