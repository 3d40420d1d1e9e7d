package shard

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// flusher is an owner whose flush lock is held. Only withFlushLock makes one, so its methods need not check.
type flusher struct{ *owner }

// record logs a record of the flusher's own. It needs no admission, because whoever has the flush lock is emptying the
// journal, or keeps others from doing so. staged may be nil.
func (o flusher) record(ctx context.Context, build func(*namespace.Txn) error, staged func()) error {
	return o.commits.Propose(ctx, &commit.Proposal{Build: build, Staged: staged, Exempt: true})
}

// withFlushLock runs a job that needs the bucket, unless the shard leaves first.
func (o *owner) withFlushLock(ctx context.Context, job func(flusher, context.Context) error) error {
	if err := o.acquireFlushLock(ctx); err != nil {
		return err
	}
	defer func() { <-o.tiering.flushLock }()
	ctx, cancel := context.WithCancel(tier.AsFallible(tier.WithBackgroundPriority(ctx), 0))
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	o.tiering.interrupt.Store(&cancel)
	if o.life.phase() != serving {
		return o.notOwnerError()
	}
	// Hurried PUTs that free little room would only take a throttled bucket's turns from those that free much.
	awaited := func() bool { return o.overlayFull() || o.log.Pressure() > flushpolicy.FullPressure && !o.mayYield() }
	defer whileFull(ctx, awaited, o.host.Tier.Hurry)()
	err := job(flusher{o}, ctx)
	if err != nil && (o.life.phase() == leaving || o.ctx.Err() != nil) {
		return o.notOwnerError()
	}
	if ctx.Err() == nil && !errors.Is(err, errCompacting) && !errors.Is(err, errStranded) {
		o.noteOutcome(err)
	}
	return err
}

// acquireFlushLock waits for the flush lock, and counts the caller as queued meanwhile.
func (o *owner) acquireFlushLock(ctx context.Context) error {
	o.tiering.queued.Add(1)
	defer o.tiering.queued.Add(-1)
	select {
	case o.tiering.flushLock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-o.ctx.Done():
		return o.notOwnerError()
	}
}

// preemptFlush interrupts the work on the bucket, and keeps it from starting again until release is called. A handoff
// therefore never waits for the bucket.
func (o *owner) preemptFlush(ctx context.Context) (release func(), err error) {
	stay := o.life.leave()
	if interrupt := o.tiering.interrupt.Load(); interrupt != nil {
		(*interrupt)()
	}
	select {
	case o.tiering.flushLock <- struct{}{}:
		return func() { stay(); <-o.tiering.flushLock }, nil
	case <-ctx.Done():
		stay()
		return nil, context.Cause(ctx)
	}
}
