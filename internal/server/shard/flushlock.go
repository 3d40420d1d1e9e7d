package shard

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/server/tier"
)

type flushLockKey struct{}

// holdsFlushLock reports whether a context is that of a job that withFlushLock runs.
func holdsFlushLock(ctx context.Context) bool { return ctx.Value(flushLockKey{}) != nil }

// withFlushLock runs a job that needs the bucket, unless the shard leaves first.
func (o *owner) withFlushLock(ctx context.Context, job func(context.Context) error) error {
	if err := o.acquireFlushLock(ctx); err != nil {
		return err
	}
	defer func() { <-o.tiering.flushLock }()
	ctx, cancel := context.WithCancel(context.WithValue(tier.AsFallible(tier.WithBackgroundPriority(ctx), 0), flushLockKey{}, true))
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	o.tiering.interrupt.Store(&cancel)
	if o.tiering.leaving.Load() > 0 || o.stopped.Load() {
		return o.notOwnerError()
	}
	err := job(ctx)
	if err != nil && (o.tiering.leaving.Load() > 0 || o.ctx.Err() != nil) {
		return o.notOwnerError()
	}
	if ctx.Err() == nil && !errors.Is(err, errCompacting) && !errors.Is(err, errStranded) {
		o.noteOutcome(err)
	}
	return err
}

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

// preemptFlush interrupts the work on the bucket and keeps it from starting again, so that a handoff never waits for it.
func (o *owner) preemptFlush(ctx context.Context) (release func(), err error) {
	o.tiering.leaving.Add(1)
	if interrupt := o.tiering.interrupt.Load(); interrupt != nil {
		(*interrupt)()
	}
	select {
	case o.tiering.flushLock <- struct{}{}:
		return func() { o.tiering.leaving.Add(-1); <-o.tiering.flushLock }, nil
	case <-ctx.Done():
		o.tiering.leaving.Add(-1)
		return nil, context.Cause(ctx)
	}
}
