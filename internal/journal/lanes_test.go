package journal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
)

// The small changes outrun the flush, which frees 1 MiB each second.
func TestASteadyLoadOfSmallChangesLeavesRoomForLargeOnes(t *testing.T) {
	t.Parallel()
	const small, large, flushed, seconds = 8 << 10, 256 << 10, 1 << 20, 20
	for _, largeOwner := range []string{"r0", "r1"} {
		setup{shards: 2, limit: 32 << 20, nodes: replicas}.run(t, func(w *world) {
			pages, frames := w.finish(w.beginTakeover(0, "r0", replicas)), w.finish(w.beginTakeover(1, largeOwner, replicas))
			ctx, stop := context.WithCancel(context.Background())
			defer stop()
			write := func(l *Log, from ident.Client, size int) (written *atomic.Int64) {
				written, payload := new(atomic.Int64), make([]byte, size)
				w.background.Go(func() {
					for ; ; written.Add(int64(size)) {
						release, err := l.Admit(ctx, from, size)
						if err != nil {
							return
						}
						pos := l.Append(nil, payload)
						if release(); l.Wait(ctx, pos) != nil {
							return
						}
					}
				})
				return written
			}
			smallBytes := write(pages, 1, small)
			time.Sleep(20 * time.Second)
			largeBytes, before := write(frames, 2, large), smallBytes.Load()
			if time.Sleep(5 * time.Second); largeBytes.Load() > 0 {
				t.Fatalf("with nothing flushed, large changes took %d bytes of the room that is kept for small ones", largeBytes.Load())
			}
			for second := range ident.Pos(seconds) {
				w.check(pages.Checkpoint(w.within(time.Second), config.Checkpoint{Through: pages.Last(), TrimThrough: (second + 1) * flushed / small}))
				time.Sleep(time.Second)
			}
			if got := min(largeBytes.Load(), smallBytes.Load()-before); got < seconds*flushed/4 {
				t.Errorf("of the room that was freed, small changes got %d bytes and large ones %d", smallBytes.Load()-before, largeBytes.Load())
			}
		})
	}
}

func TestRoomThatWasFreedBeforeAVolumeFilledAdmitsNoLargeChange(t *testing.T) {
	t.Parallel()
	setup{shards: 2, limit: 16 << 20, nodes: replicas}.run(t, func(w *world) {
		busy, idle := w.finish(w.beginTakeover(0, "r0", replicas)), w.finish(w.beginTakeover(1, "r1", replicas))
		payload := make([]byte, 128<<10)
		write := func(l *Log) bool {
			release, err := l.Admit(w.within(5*time.Second), 1, len(payload))
			if err == nil {
				defer release()
				w.check(l.Wait(w.within(time.Second), l.Append(nil, payload)))
			}
			return err == nil
		}
		for round := range 3 {
			if round > 0 {
				w.check(busy.Checkpoint(w.within(time.Second), config.Checkpoint{Through: busy.Last(), TrimThrough: busy.Last()}))
			}
			for write(busy) {
			}
		}
		if write(idle) {
			t.Error("an owner that had been idle takes the room that is kept for small changes")
		}
	})
}
