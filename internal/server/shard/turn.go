package shard

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/server/tier"
)

type turnKey struct{}

// hasTurn reports whether a context is that of a job that inTurn runs.
func hasTurn(ctx context.Context) bool { return ctx.Value(turnKey{}) != nil }

// inTurn runs a job that needs the bucket, unless the shard leaves first.
func (o *owner) inTurn(ctx context.Context, job func(context.Context) error) error {
	if err := o.awaitTurn(ctx); err != nil {
		return err
	}
	defer func() { <-o.tiering.turn }()
	ctx, cancel := context.WithCancel(context.WithValue(tier.AsFallible(tier.AsChore(ctx), 0), turnKey{}, true))
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	o.tiering.interrupt.Store(&cancel)
	if o.tiering.leaving.Load() > 0 || o.stopped.Load() {
		return o.refusal()
	}
	err := job(ctx)
	if err != nil && (o.tiering.leaving.Load() > 0 || o.ctx.Err() != nil) {
		return o.refusal()
	}
	if ctx.Err() == nil && !errors.Is(err, errCompacting) && !errors.Is(err, errStranded) {
		o.noteOutcome(err)
	}
	return err
}

func (o *owner) awaitTurn(ctx context.Context) error {
	o.tiering.queued.Add(1)
	defer o.tiering.queued.Add(-1)
	select {
	case o.tiering.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-o.ctx.Done():
		return o.refusal()
	}
}

// seizeTurn interrupts the work on the bucket and keeps it from starting again, so that a handoff never waits for it.
func (o *owner) seizeTurn(ctx context.Context) (release func(), err error) {
	o.tiering.leaving.Add(1)
	if interrupt := o.tiering.interrupt.Load(); interrupt != nil {
		(*interrupt)()
	}
	select {
	case o.tiering.turn <- struct{}{}:
		return func() { o.tiering.leaving.Add(-1); <-o.tiering.turn }, nil
	case <-ctx.Done():
		o.tiering.leaving.Add(-1)
		return nil, context.Cause(ctx)
	}
}
