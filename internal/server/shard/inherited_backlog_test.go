package shard_test

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Three nodes inherit more than their journals hold. The delay stands for the queue that readers keep on the links, and
// the commits of a log, which a slow disk makes late, keep the nodes congested.
func TestFullJournalsAreFlushedAfterAShrinkThoughTheLinksAreFull(t *testing.T) {
	const nodes, shards, piece, pieces = 12, 24, 32 << 10, 64
	const delay = 200 * time.Millisecond
	simulate(t, simcluster.Options{Seed: 9, Nodes: nodes, Shards: shards, JournalBytes: 24 << 20, FlushAfter: time.Hour}, func(w world) {
		var throttled atomic.Bool
		throttled.Store(true)
		var names []ident.NodeName
		for i := range nodes {
			w.SetProxy(simcluster.Name(i), func(bodyBytes int) error {
				if bodyBytes >= piece && throttled.Load() {
					return bucket.ErrThrottled
				}
				return nil
			})
			names = append(names, simcluster.Name(i))
		}
		c := w.client("writer")
		var frames []ident.Ino
		for _, dir := range w.folderPerShard(c, shards) {
			frames = append(frames, w.create(c, dir, "frame", syscall.S_IFREG))
			for i := range pieces {
				w.write(c, frames[len(frames)-1], i*piece, noise(uint64(i), piece))
			}
		}
		w.Net.SetDelay(delay, delay)
		ctx, cancel := context.WithCancel(w.ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { _ = w.Admin().Drain(ctx, nil, names[3:]...) })
		before, err := w.Await(w.ctx, func(s *admin.Status) bool {
			return s.Nodes[0].Shards+s.Nodes[1].Shards+s.Nodes[2].Shards == shards && s.MovingShards == 0
		})
		w.must(err)
		w.slowDisks(120 * time.Millisecond)
		for _, frame := range frames {
			running.Go(func() {
				log := c.Open(frame)
				defer log.Close()
				for clock.Sleep(ctx, time.Second) == nil {
					_, _ = log.Write(ctx, root, []byte("a line"), pieces*piece) // The end of the test cuts it short.
				}
			})
		}
		throttled.Store(false)
		time.Sleep(4 * time.Second)
		after, err := w.Admin().Status(w.ctx)
		if w.must(err); after.UncountedShards > 0 || after.DirtyBytes > before.DirtyBytes/8 {
			t.Errorf("%d of %d bytes are still unflushed, and %d shards did not say", after.DirtyBytes, before.DirtyBytes, after.UncountedShards)
		}
	})
}
