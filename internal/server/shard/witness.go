package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// witness passes a client's word on to the log.
func (o *owner) witness(_ context.Context, req *fsop.Testimony) (*wire.Empty, error) {
	return &wire.Empty{}, o.log.Hear(req.Committed)
}
