package shard

import (
	"github.com/shoal-fs/shoal/internal/limit"
)

var (
	// A checkpoint is due once a shard's overlay is over its share of nodeOverlayBytes, within these bounds.
	nodeOverlayBytes  = limit.Declare[int64]("bytes of a node's overlays", 256<<20, 8<<10)
	leastOverlayBytes = limit.Declare[int64]("bytes of an overlay that is worth a checkpoint", 512<<10, 2<<10)
	maxOverlayBytes   = limit.Declare[int64]("bytes of an overlay", 2<<20, 8<<10)

	// While the bucket takes no checkpoints, changes wait at these sizes. A handoff sends a shard's overlay in one
	// message, so fullOverlayBytes leaves half of wire.MaxFrame for changes in flight and for the leases.
	fullOverlayBytes     = limit.Declare[int64]("bytes of a full overlay", 32<<20, 8<<10)
	fullNodeOverlayBytes = limit.Declare[int64]("bytes of a node's full overlays", 1<<30, 8<<10)
)

// noteOverlay follows each change of the overlay's size. The caller holds o.mu.
func (o *owner) noteOverlay() { o.tiering.overlayBytes.Store(int64(o.store.OverlayBytes())) }

func (o *owner) overlayTooLarge() bool {
	size := o.tiering.overlayBytes.Load()
	return maxOverlayBytes.Exceeded(size) || fullOverlayBytes.Exceeded(size) ||
		leastOverlayBytes.Exceeded(size) && nodeOverlayBytes.Exceeded(size*o.host.census().shards)
}

// overlayFull implies overlayTooLarge, so a checkpoint is on its way, and will wake those who wait.
func (o *owner) overlayFull() bool {
	size := o.tiering.overlayBytes.Load()
	return fullOverlayBytes.Exceeded(size) || maxOverlayBytes.Exceeded(size) && fullNodeOverlayBytes.Exceeded(o.host.census().overlayBytes)
}
