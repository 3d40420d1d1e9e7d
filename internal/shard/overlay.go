package shard

import "context"

const (
	// A checkpoint is due once a shard's overlay is over its share of nodeOverlayBytes, within these bounds.
	nodeOverlayBytes  = 256 << 20
	leastOverlayBytes = 512 << 10
	maxOverlayBytes   = 2 << 20

	// While the bucket takes no checkpoints, changes wait at these sizes. A handoff sends a shard's overlay in one
	// message, so fullOverlayBytes leaves half of wire.MaxFrame for changes in flight and for the leases.
	fullOverlayBytes     = 32 << 20
	fullNodeOverlayBytes = 1 << 30
)

// noteOverlay follows each change of the overlay's size. The caller holds o.mu.
func (o *owner) noteOverlay() { o.tiering.overlayBytes.Store(int64(o.store.OverlayBytes())) }

func (o *owner) overlayTooLarge() bool {
	size := o.tiering.overlayBytes.Load()
	return size > maxOverlayBytes || size > leastOverlayBytes && size*o.host.census().shards > nodeOverlayBytes
}

// overlayFull implies overlayTooLarge, so a checkpoint is on its way, and will wake those who wait.
func (o *owner) overlayFull() bool {
	size := o.tiering.overlayBytes.Load()
	return size > fullOverlayBytes || size > maxOverlayBytes && o.host.census().overlayBytes > fullNodeOverlayBytes
}

// awaitOverlayRoom holds a client's change back while the overlay is full.
func (o *owner) awaitOverlayRoom(ctx context.Context) error {
	for o.overlayFull() {
		o.mu.Lock()
		woken, gone, full := o.woken, o.gone(), o.overlayFull()
		o.mu.Unlock()
		switch {
		case gone:
			return o.refusal()
		case !full:
			return nil
		}
		if err := o.await(ctx, woken); err != nil {
			return err
		}
	}
	return nil
}
