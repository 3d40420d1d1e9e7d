package watermark

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/config"
)

// LifeRecorder keeps the ledger's lives complete, for one boot. Without the configuration, a salvage takes the seals of any
// other life for those of a run that a restore has undone.
type LifeRecorder struct {
	bucket   bucket.Bucket
	turn     *semaphore.Weighted
	entered  atomic.Bool // in the history
	recorded atomic.Bool // in the ledger too
}

// NewLifeRecorder returns one that has read nothing yet.
func NewLifeRecorder(b bucket.Bucket) *LifeRecorder {
	return &LifeRecorder{bucket: b, turn: semaphore.NewWeighted(1)}
}

// Enter returns once the history has the configuration's life.
func (r *LifeRecorder) Enter(ctx context.Context, c *config.Config) error {
	if !r.entered.Load() {
		if err := record(ctx, r.bucket, c); err != nil {
			return fmt.Errorf("noting this run of the cluster under %s: %w", historyPrefix(c.Cluster), err)
		}
		r.entered.Store(true)
	}
	return nil
}

// Record returns once the history and the ledger have had the configuration's life. No seal may be stored before.
func (r *LifeRecorder) Record(ctx context.Context, c *config.Config) error {
	if r.recorded.Load() {
		return nil
	}
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.turn.Release(1)
	if r.recorded.Load() {
		return nil
	}
	if err := r.Enter(ctx, c); err != nil {
		return err
	}
	if !r.stored(ctx, c) { // the planner has nearly always been first
		if err := copyTo(ctx, r.bucket, c); err != nil {
			return fmt.Errorf("noting this run of the cluster in %s: %w", Key(c.Cluster), err)
		}
	}
	r.recorded.Store(true)
	return nil
}

func (r *LifeRecorder) stored(ctx context.Context, c *config.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	object, _, err := r.bucket.Get(ctx, Key(c.Cluster), bucket.Range{})
	if err != nil {
		return false
	}
	ledger, err := Decode(object)
	return err == nil && slices.Contains(ledger.Lives, c.CacheID)
}
