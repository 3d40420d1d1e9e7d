package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/cut"
)

// pin answers cut.Pin.
func (o snapshotter) pin(ctx context.Context, req *cut.PinRequest) (*config.Checkpoint, error) {
	if req.Flush {
		if err := o.flushAcknowledged(ctx); err != nil {
			return nil, busyUnlessFinal(err)
		}
	}
	time.AfterFunc(cut.PinTerm, o.keepObjects())
	return new(o.log.LastCheckpoint()), nil
}

// busyUnlessFinal has a caller try again whose flush has failed, so that it waits for the bucket as a write would.
func busyUnlessFinal(err error) error {
	if err == nil || wire.Is(err, wire.NotOwner) || unreadable(err) {
		return err
	}
	return wire.Errorf(wire.Busy, "the shard cannot flush yet: %v", err)
}
