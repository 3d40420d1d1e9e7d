package shard

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	// wholeBank is the weight of a recall, which excludes all grants.
	wholeBank = math.MaxInt32
	// restPerShard is how long a bank rests after a recall that ended in a refusal, for each shard that it asked. So a job that keeps
	// writing to a full project costs the cluster about 2,000 calls a second.
	restPerShard = 500 * time.Microsecond
)

// Without these rules, a project could refuse a change for which it has room.
var (
	RuleBirthFollowsGrant  = rule.Declare("an inode is born on the shard that has been granted the room for it")
	RuleResolveBeforeYield = rule.Declare("a shard answers a recall only after it has resolved the transactions that have ended")
)

// quota is what an owner keeps in memory of one project's quota. A refusal always rests on a recall that began after the
// change had come, so a write that follows a removal finds the room. All who wait meanwhile share one draw and one recall.
type quota struct {
	// These fields serve the shard as a holder of an allowance. drawing guards the last.
	waiting []*namespace.OverAllowanceError // The owner's mu guards it.
	drawing *semaphore.Weighted
	draws   atomic.Uint64  // It counts those that have begun.
	refusal *project.Grant // It answered the last draw, or is nil.

	// These serve it as the bank. The last two change under the whole of granting, or under a part and the owner's mu.
	granting  *semaphore.Weighted
	recalls   atomic.Uint64 // It counts those that have begun.
	recalled  uint64        // It is the number of the last that has finished, until the next grant.
	restUntil clock.Instant
}

func (o accountant) quota(id ident.Project) *quota {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.accounting.quotas[id] == nil {
		o.accounting.quotas[id] = &quota{drawing: semaphore.NewWeighted(1), granting: semaphore.NewWeighted(wholeBank)}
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

// answerDraw grants from what the bank has, and otherwise from what a recall brings back.
func (o accountant) answerDraw(ctx context.Context, draw *project.Draw) (grant *project.Grant, err error) {
	q := o.quota(draw.Project)
	came := q.recalls.Load()
	if err := q.granting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	grant, final, err := o.tryGrant(ctx, q, draw, came)
	if q.granting.Release(1); final {
		return grant, err
	}
	if err := q.granting.Acquire(ctx, wholeBank); err != nil {
		return nil, err
	}
	defer q.granting.Release(wholeBank)
	if grant, final, err = o.tryGrant(ctx, q, draw, came); final {
		return grant, err
	}
	if err := clock.Sleep(ctx, q.restUntil.Sub(o.host.Clock.Now())); err != nil {
		return nil, err
	}
	// While shards have room to spare, usage can move from one that has answered a recall to one that has not, and so count twice.
	// After a recall none has any, so a refusal rests on the next.
	for {
		exact := q.recalled != 0
		asked, err := o.recallAllowances(ctx, q, draw.Project, nil)
		if err != nil {
			return nil, err
		}
		if grant, _, err = o.tryGrant(ctx, q, draw, came); err != nil || !grant.Refused {
			return grant, err
		} else if exact {
			q.restUntil = o.host.Clock.Now().Add(time.Duration(asked) * restPerShard)
			return grant, nil
		}
	}
}

// tryGrant also reports whether its answer is final. A refusal is that only if no shard has been granted anything since a
// recall that began after the draw came.
func (o accountant) tryGrant(ctx context.Context, q *quota, draw *project.Draw, came uint64) (grant *project.Grant, final bool, err error) {
	err = o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		final = q.recalled > came
		if grant, err = t.Grant(draw, len(o.host.config.Load().Shards), final); err == nil && !grant.Refused {
			q.recalled = 0
		}
		return err
	})
	return grant, final || err != nil || !grant.Refused, err
}

// recallAllowances takes back all that the shards have not used, and then sets the limit unless that is nil. The caller has the
// whole bank.
func (o accountant) recallAllowances(ctx context.Context, q *quota, id ident.Project, limit *project.Usage) (asked int, _ error) {
	number := q.recalls.Add(1)
	var recalls []project.Recall
	err := o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		recalls, err = t.Recalls(id, len(o.host.config.Load().Shards), limit != nil)
		return err
	})
	if err != nil {
		return 0, err
	}
	held := make([]project.Usage, len(recalls))
	calls, calling := errgroup.WithContext(ctx)
	calls.SetLimit(survey.CallsAtOnce)
	for i := range recalls {
		calls.Go(func() error {
			reply, err := ask(calling, o.host, project.RecallAllowance, recalls[i].Shard, &recalls[i])
			if err == nil {
				held[i] = *reply
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return 0, err
	}
	if err = o.updateCommitted(ctx, func(t *namespace.Txn) error { return t.Recalled(id, recalls, held, limit) }); err == nil {
		q.recalled = number
	}
	return len(recalls), err
}

// resolveEnded resolves the project's intents whose transactions have ended, since their clients may have their answers.
// It must not wait for the others: one of their participants may be waiting for the bank.
func (o accountant) resolveEnded(ctx context.Context, id ident.Project) error {
	if !level.ExactRecalls.Open(o.host.config.Load().Level) {
		return nil
	}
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

func (o accountant) yield(ctx context.Context, recall *project.Recall) (*project.Usage, error) {
	if err := o.resolveEnded(ctx, recall.Project); err != nil {
		return nil, err
	}
	held, q := new(project.Usage), o.quota(recall.Project)
	return held, o.updateCommitted(ctx, func(t *namespace.Txn) error { *held = t.Yield(recall, q.waiting); return nil })
}

// setQuota returns once every shard is bound by the new limit.
func (o accountant) setQuota(ctx context.Context, req *project.Quota) (*wire.Empty, error) {
	if !(project.Usage{}).Within(req.Limit) || !req.Limit.Within(project.NoLimit) {
		return nil, wire.Errorf(wire.Invalid, "a quota must be from 0 to %d", project.Unlimited)
	}
	q := o.quota(req.Project)
	if err := q.granting.Acquire(ctx, wholeBank); err != nil {
		return nil, err
	}
	defer q.granting.Release(wholeBank)
	_, err := o.recallAllowances(ctx, q, req.Project, &req.Limit)
	return &wire.Empty{}, err
}
