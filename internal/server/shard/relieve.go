package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// lookAtOverlayEvery is how soon a job on the bucket notices that changes wait for a checkpoint.
const lookAtOverlayEvery = 250 * time.Millisecond

// whileFull calls relieve again and again while something is full. stop waits for the call under way.
func whileFull(ctx context.Context, full func() bool, relieve func()) (stop func()) {
	watching, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for clock.Sleep(watching, lookAtOverlayEvery) == nil {
			if full() {
				relieve()
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

// checkpointBeside empties a full overlay while the caller writes packs, so that changes do not wait for those. Its
// checkpoints trim and delete nothing, because the caller may still be reading what the state no longer needs. The caller
// must not checkpoint before it has called stop.
func (o flusher) checkpointBeside(ctx context.Context) (stop func()) {
	var err error
	return whileFull(ctx, o.overlayFull, func() {
		if err == nil { // The caller's own checkpoint is the next try.
			err = o.commitCheckpoint(ctx, keepEverything)
			o.logFailure("empty a full overlay", err)
		}
	})
}
