package shard

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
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
	// restInDoubt is its rest after a recall that has led to neither a grant nor a refusal.
	restInDoubt = time.Millisecond
)

// RuleProveFullness keeps a recall, which reaches each shard at another time, from counting room twice.
var RuleProveFullness = rule.Declare("a bank refuses only for usage that the shards have had together at one instant")

// bank is what the owner of a project's top folder keeps in memory of its quota.
type bank struct {
	granting *semaphore.Weighted
	recalls  atomic.Uint64 // It counts those that have begun.

	// These change only under the whole of granting.
	recalled  uint64        // It is the number of the last recall that has finished.
	mostLeft  project.Usage // The project had no more room than this when that recall began.
	restUntil clock.Instant
}

// answerDraw grants from what the bank has, and otherwise from what a recall brings back. It refuses only if the project
// lacked the room at an instant after the draw came. It recalls only once, since the room may be kept for a change that is
// waiting for the bank.
func (o accountant) answerDraw(ctx context.Context, draw *project.Draw) (*project.Grant, error) {
	b := &o.quota(draw.Project).bank
	came := b.recalls.Load()
	if err := b.granting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	grant, err := o.tryGrant(ctx, b, draw, came)
	if b.granting.Release(1); grant != nil || err != nil {
		return grant, err
	}
	if err := b.granting.Acquire(ctx, wholeBank); err != nil {
		return nil, err
	}
	defer b.granting.Release(wholeBank)
	if grant, err = o.tryGrant(ctx, b, draw, came); grant != nil || err != nil || b.recalled > came {
		return cmp.Or(grant, &project.Grant{}), err
	}
	if err := clock.Sleep(ctx, b.restUntil.Sub(o.host.Clock.Now())); err != nil {
		return nil, err
	}
	asked, err := o.recallAllowances(ctx, b, draw.Project, nil)
	if err != nil {
		return nil, err
	}
	if grant, err = o.tryGrant(ctx, b, draw, came); grant == nil {
		grant, b.restUntil = &project.Grant{}, o.host.Clock.Now().Add(restInDoubt)
	} else if grant.Refused {
		b.restUntil = o.host.Clock.Now().Add(time.Duration(asked) * restPerShard)
	}
	return grant, err
}

// tryGrant returns nil if it can neither grant nor refuse.
func (o accountant) tryGrant(ctx context.Context, b *bank, draw *project.Draw, came uint64) (grant *project.Grant, _ error) {
	err := o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		grant, err = t.Grant(draw, len(o.host.config.Load().Shards))
		return err
	})
	switch {
	case err == nil && !grant.Refused:
		return grant, nil
	case err == nil && b.recalled > came && !draw.More.Within(b.mostLeft):
		return &project.Grant{Refused: true, Left: b.mostLeft}, nil
	}
	return nil, err
}

// recallAllowances takes back all that the shards have not used, and then sets the limit unless that is nil. The caller has the
// whole bank.
func (o accountant) recallAllowances(ctx context.Context, b *bank, id ident.Project, limit *project.Usage) (asked int, _ error) {
	number := b.recalls.Add(1)
	var recalls []project.Recall
	err := o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		recalls, err = t.Recalls(id, len(o.host.config.Load().Shards), limit != nil)
		return err
	})
	if err != nil {
		return 0, err
	}
	held := make([]project.Holding, len(recalls))
	calls, calling := errgroup.WithContext(ctx)
	calls.SetLimit(survey.CallsAtOnce)
	for i := range recalls {
		recalls[i].Round = uint64(o.epoch)<<32 + number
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
	var inForce project.Usage
	err = o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		if err = t.Recalled(id, recalls, held, limit); err == nil {
			inForce, err = t.Limit(id)
		}
		return err
	})
	if err == nil {
		b.recalled, b.mostLeft = number, inForce.Beyond(o.surelyUsed(held, b.recalled == number-1))
	}
	return len(recalls), err
}

// surelyUsed returns at most the usage at the start of a recall. If the one before has not finished, that may have reached some
// shard only later.
func (o accountant) surelyUsed(held []project.Holding, afterFinished bool) (sum project.Usage) {
	exact := RuleProveFullness.Kept()
	for _, h := range held {
		if !exact {
			sum = sum.Plus(h.Kept())
		} else if afterFinished {
			sum = sum.Plus(h.Least)
		}
	}
	return sum
}

// setQuota returns once every shard is bound by the new limit.
func (o accountant) setQuota(ctx context.Context, req *project.Quota) (*wire.Empty, error) {
	if !(project.Usage{}).Within(req.Limit) || !req.Limit.Within(project.NoLimit) {
		return nil, wire.Errorf(wire.Invalid, "a quota must be from 0 to %d", project.Unlimited)
	}
	b := &o.quota(req.Project).bank
	if err := b.granting.Acquire(ctx, wholeBank); err != nil {
		return nil, err
	}
	defer b.granting.Release(wholeBank)
	err := o.commits.Update(ctx, func(t *namespace.Txn) error {
		was, err := t.Limit(req.Project)
		if err == nil && req.KeepBytes {
			req.Limit.Bytes = was.Bytes
		}
		if err == nil && req.KeepFiles {
			req.Limit.Files = was.Files
		}
		return err
	})
	if err == nil {
		_, err = o.recallAllowances(ctx, b, req.Project, &req.Limit)
	}
	return &wire.Empty{}, err
}
