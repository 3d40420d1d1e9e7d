package journal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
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

func TestOnlySmallSegmentsAreCopiedToAFullVolume(t *testing.T) {
	t.Parallel()
	setup{shards: 3, limit: 16 << 20, nodes: slices.Concat(replicas, spares)}.run(t, func(w *world) {
		payload := make([]byte, smallSegment)
		closed := func(shard ident.Shard, size int) config.SegmentID {
			l := w.finish(w.beginTakeover(shard, replicas[0], replicas))
			w.check(l.Wait(w.within(time.Second), l.Append(nil, payload[:size])))
			time.Sleep(time.Second) // While the third replica lacks the record, a takeover may move it to the new segment.
			w.report(w.finish(w.beginTakeover(shard, replicas[1], replicas)))
			return l.id
		}
		small, large := closed(0, 1000), closed(1, smallSegment)
		for burst := w.finish(w.beginTakeover(2, spares[0], spares)); ; {
			release, err := burst.Admit(w.within(5*time.Second), 1, len(payload))
			if err != nil {
				break
			}
			w.check(burst.Wait(w.within(time.Second), burst.Append(nil, payload)))
			release()
		}
		full := w.nodes[spares[0]].volume.ID()
		w.change(func(c *config.Config) { w.check(errors.Join(c.AddCopy(small, full), c.AddCopy(large, full))) })
		time.Sleep(5 * time.Second)
		w.reportVolumes()
		for id, want := range map[config.SegmentID]bool{small: true, large: false} {
			if got := w.config.Complete(*w.config.Segment(id).Replica(full)); got != want {
				t.Errorf("the copy of shard %d is complete: %v", id.Shard, got)
			}
		}
	})
}

// Room comes in lumps, with the volumes full for seconds in between, as it does from a throttled bucket.
func TestWritersShareTheRoomOfEachFlushEvenlyWhereverTheirShardsAre(t *testing.T) {
	t.Parallel()
	setup{shards: 2, limit: 16 << 20, nodes: replicas}.run(t, func(w *world) {
		alone, crowded := w.finish(w.beginTakeover(0, "r0", replicas)), w.finish(w.beginTakeover(1, "r1", replicas))
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		var written [4]atomic.Int64
		payload := make([]byte, 64<<10)
		for i, l := range []*Log{alone, crowded, crowded, crowded} {
			w.background.Go(func() {
				for ; ; written[i].Add(1) {
					release, err := l.Admit(ctx, 1, len(payload))
					if err != nil {
						return
					}
					pos := l.Append(nil, payload)
					if release(); l.Wait(ctx, pos) != nil {
						return
					}
				}
			})
		}
		time.Sleep(10 * time.Second)
		before := [2]int64{written[0].Load(), written[1].Load()}
		for range 8 {
			for _, l := range []*Log{alone, crowded} {
				w.check(l.Checkpoint(w.within(time.Second), config.Checkpoint{Through: l.Committed(), TrimThrough: l.Committed() - 4}))
				time.Sleep(5 * time.Second)
			}
		}
		a, b := written[0].Load()-before[0], written[1].Load()-before[1]
		if max(a, b) > 2*min(a, b) {
			t.Errorf("the writer with an owner to itself made %d changes, and one of three on another %d", a, b)
		}
	})
}
