package shard_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// For one minute the store throttles, while 1,500 readers each wait for one cold chunk. Then it is well again.
func TestColdReadsResumeOnceTheBucketStopsThrottling(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, JournalBytes: 128 << 20, CacheBytes: 128 << 20, Generated: true}, func(w world) {
		// The sizes keep a file from being fetched along with another.
		const readers, folders, stored, size = 1500, 50, 132 << 10, 1 << 20
		c, inos := w.client("writer"), make([]ident.Ino, readers)
		var making sync.WaitGroup
		for folder := range folders {
			making.Go(func() {
				dir := w.create(c, ident.Root, fmt.Sprint(folder), syscall.S_IFDIR)
				for i := folder; i < readers; i += folders {
					data := make([]byte, stored)
					simcluster.Generate(data, uint64(i), 0)
					inos[i] = w.create(c, dir, fmt.Sprint(i), syscall.S_IFREG)
					w.write(c, inos[i], 0, data)
					f := c.Open(inos[i])
					_, err := f.SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(size))})
					f.Close()
					w.must(err)
				}
			})
		}
		making.Wait()
		c = w.chill("reader", nil)
		for _, ino := range inos {
			_, _, err := c.Stat(w.ctx, ino)
			w.must(err)
		}

		well := bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond}
		throttling := well
		throttling.RequestsPerSecond = 10
		w.Bucket.SetOptions(throttling)
		ctx, cancel := context.WithCancel(w.ctx)
		var done atomic.Int64
		var reading sync.WaitGroup
		defer reading.Wait()
		defer cancel()
		for i, ino := range inos {
			reading.Go(func() {
				time.Sleep(time.Duration(i) * 20 * time.Second / readers)
				f := c.Open(ino)
				defer f.Close()
				if _, err := f.Read(ctx, make([]byte, 1000), 0); err == nil {
					done.Add(1)
				} else if ctx.Err() == nil {
					w.Error(err)
				}
			})
		}
		time.Sleep(time.Minute)
		w.Bucket.SetOptions(well)
		time.Sleep(time.Minute)
		gets := w.Bucket.Stats().Gets
		time.Sleep(4 * time.Minute)
		if done.Load() < readers {
			status, err := w.Admin().Status(w.ctx)
			w.must(err)
			w.Errorf("5 minutes after the last 503, %d of %d reads have finished. The last 4 minutes saw %d GETs. Healthy: %v",
				done.Load(), readers, w.Bucket.Stats().Gets-gets, status.Healthy)
		}
	})
}
