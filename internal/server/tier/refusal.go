package tier

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// One node may have missed a rotation of the keys. That is no answer for a program, since the planner will relieve the node.

// SetSecondOpinion gives the tier a way to ask whether the store lets some other node read an object.
func (t *Tier) SetSecondOpinion(othersMayRead func(ctx context.Context, key string) bool) {
	t.gateway.othersMayRead.Store(&othersMayRead)
}

// Refuses asks the store once whether this node may read an object. Only a refusal of the keys counts as a no.
func (t *Tier) Refuses(ctx context.Context, key string) bool {
	return errors.Is(t.gateway.probe(ctx, key), bucket.ErrDenied)
}

// isDenial reports whether a failure counts towards giving its request up.
func (g *gateway) isDenial(ctx context.Context, r request, failure error) bool {
	if denied := errors.Is(failure, bucket.ErrDenied); denied || !g.impatient || !bucket.IsRefusal(failure) {
		return denied
	}
	return g.failsForAll(ctx, r, bucket.IsRefusal)
}

// failsForAll is false for a fallible read unless the key beside its object fails likewise. That read is left to failsAlone.
func (g *gateway) failsForAll(ctx context.Context, r request, likewise func(error) bool) bool {
	return r.verb != "get" || ctx.Value(fallibleKey{}) == nil || likewise(g.probe(ctx, r.key+absentSuffix))
}

func isFault(err error) bool {
	_, is := errors.AsType[bucket.FaultError](err)
	return is
}

// faultStreak times the tries of one request that the store has answered with a fault, with no other outcome between them.
type faultStreak struct{ since time.Time }

// add notes a try's failure, and returns how long the streak has lasted.
func (s *faultStreak) add(failure error) time.Duration {
	if !isFault(failure) {
		s.since = time.Time{}
		return 0
	} else if s.since.IsZero() {
		s.since = time.Now()
	}
	return time.Since(s.since)
}

// refusal is the error of a request that the store keeps denying.
func (g *gateway) refusal(ctx context.Context, r request, cause error) error {
	if ask := g.othersMayRead.Load(); ask != nil && r.verb == "get" && errors.Is(cause, bucket.ErrDenied) && (*ask)(ctx, r.key) {
		return wire.Errorf(wire.Busy, "on this node alone, %v", cause)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	denied := wire.Errorf(wire.BucketDenied, "%v", cause)
	if errors.Is(cause, bucket.ErrArchived) {
		return archivedError{denied}
	}
	return denied
}

// archivedError is a refusal that concerns one object, and not the keys.
type archivedError struct{ error }

func (e archivedError) Unwrap() []error { return []error{e.error, bucket.ErrArchived} }
