package shard

import (
	"github.com/shoal-fs/shoal/internal/base/limit"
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

// noteOverlay brings the node's count of overlay bytes up to date with this shard's store. The caller holds o.mu.
func (o *owner) noteOverlay() { o.setOverlayBytes(int64(o.commits.Store().OverlayBytes())) }

func (o *owner) setOverlayBytes(size int64) {
	o.host.overlayBytes.Add(size - o.tiering.overlayBytes.Swap(size))
}

// weighOverlays returns what so many bytes of overlays are to this node, in the measure of the limits.
func (h *Host) weighOverlays(bytes int64) int64 {
	if h.OverlayBytes == 0 {
		return bytes
	}
	return max(bytes, int64(float64(bytes)*float64(fullNodeOverlayBytes.Value())/float64(h.OverlayBytes)))
}

// overlayTooLarge reports whether the overlay's size calls for a checkpoint.
func (o *owner) overlayTooLarge() bool {
	h, size := o.host, o.tiering.overlayBytes.Load()
	return maxOverlayBytes.Exceeded(size) || fullOverlayBytes.Exceeded(size) ||
		(leastOverlayBytes.Exceeded(size) || fullNodeOverlayBytes.Exceeded(h.weighOverlays(2*h.overlayBytes.Load()))) &&
			nodeOverlayBytes.Exceeded(h.weighOverlays(size*h.census().shards))
}

// overlayFull reports whether records must wait for a checkpoint. It implies overlayTooLarge, so that checkpoint is on its
// way. On a full node, a shard may still take its share.
func (o *owner) overlayFull() bool {
	h, size := o.host, o.tiering.overlayBytes.Load()
	return fullOverlayBytes.Exceeded(size) || fullNodeOverlayBytes.Exceeded(h.weighOverlays(h.overlayBytes.Load())) && o.overlayTooLarge()
}
