package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
)

// flushForClone returns once no chunk needs a patch through a position. The clones of a whole tree share one flush.
func (o snapshotter) flushForClone(ctx context.Context, through ident.Pos) error {
	wire.WillWait(ctx)
	err := o.withFlushLock(ctx, func(f flusher, ctx context.Context) error {
		for f.hasPatchThrough(through) {
			o.mu.Lock()
			last, pending := o.commits.Last(), o.commits.Pending()
			o.mu.Unlock()
			if err := o.commits.AwaitVisible(ctx, pending); err != nil {
				return err
			}
			if err := f.flush(ctx, last, flushpolicy.SpareNothing); err != nil {
				return err
			}
		}
		return nil
	})
	return busyUnlessFinal(err)
}
