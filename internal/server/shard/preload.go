package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// preload is a prefetch that a client waits for. Its reads meet any error again.
func preload(o *owner, ctx context.Context, req *fsop.PreloadRequest) (*wire.Empty, error) {
	wire.WillWait(ctx)
	ctx, cancel := context.WithTimeout(tier.AsPrefetch(ctx), prefetchTimeout)
	defer cancel()
	small, _ := o.loadFiles(ctx, req.Files)
	o.host.Cache.Prefetch(ctx, o.id, small)
	return &wire.Empty{}, nil
}
