package watermark

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// LifeRecorder keeps the ledger's lives complete, for one boot. Without the configuration, a salvage takes the seals of any
// other life for those of a run that a restore has undone.
type LifeRecorder struct {
	bucket   bucket.Bucket
	turn     *semaphore.Weighted
	entered  bool        // in the history; the turn guards it
	recorded atomic.Bool // in the ledger or the spare too
}

// NewLifeRecorder returns one that has read nothing yet.
func NewLifeRecorder(b bucket.Bucket) *LifeRecorder {
	return &LifeRecorder{bucket: patient{b}, turn: semaphore.NewWeighted(1)}
}

// Record returns once the history, and the ledger or the spare, have had the configuration's life. No seal may be stored before.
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
	if !r.entered {
		if err := record(ctx, r.bucket, c); err != nil {
			return fmt.Errorf("noting this run of the cluster under %s: %w", historyPrefix(c.Cluster), err)
		}
		r.entered = true
	}
	if err := viaSpare(ctx, r.bucket, c, 0, func() (ident.Epoch, error) { return viaLedger(ctx, r.bucket, c, 0) }); err != nil {
		return fmt.Errorf("noting this run of the cluster in %s: %w", Key(c.Cluster), err)
	}
	r.recorded.Store(true)
	return nil
}
