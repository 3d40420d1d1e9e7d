package watermark

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
)

// unreadableFor is how long every GET of an object must fail before it counts as damaged.
const unreadableFor = 30 * time.Second

// Unreadable tells one object that the store cannot give from an outage. It is only for those that the nodes can make again.
type Unreadable struct {
	since   time.Time
	givenUp bool // the last verdict
}

// Lasts takes the outcome of each GET. It reports whether they have long failed, while the store answered for a key beside it.
func (u *Unreadable) Lasts(ctx context.Context, b bucket.Bucket, key string, outcome error) bool {
	if errors.Is(outcome, bucket.ErrThrottled) {
		return false
	}
	alone := false
	if outcome != nil && !errors.Is(outcome, bucket.ErrNotFound) && !errors.Is(outcome, bucket.ErrChecksum) && !errors.Is(outcome, ErrDamaged) {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) { // the GET has hung, and used up the time
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), Every)
			defer cancel()
		}
		_, _, err := b.Get(ctx, key+".none", bucket.Range{})
		alone = errors.Is(err, bucket.ErrNotFound)
	}
	if !alone {
		u.since = time.Time{}
	} else if u.since.IsZero() {
		u.since = time.Now()
	}
	u.givenUp = alone && time.Since(u.since) >= unreadableFor
	return u.givenUp
}
