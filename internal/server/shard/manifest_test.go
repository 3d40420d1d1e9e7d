package shard_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/populate"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// owner returns the name of the node that owns shard 0.
func (w world) owner() ident.NodeName {
	w.Helper()
	current, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	return current.NodeByBoot(current.Shards[0].Newest().Owner).Name
}

// A preview carries the manifest, which grows with the shard's runs.
func TestALargeShardIsHandedOff(t *testing.T) {
	for _, files := range []int{500_000, 600_000} {
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			var sent pauseBytes
			simulate(t, simcluster.Options{Seed: 45, Nodes: 4, Shards: 1, Log: slog.New(&sent)}, func(w world) {
				c := w.client("writer")
				log := w.create(c, ident.Root, "log", syscall.S_IFREG)
				w.must(w.Stop(w.ctx))
				w.must(populate.Files(w.ctx, w.Bucket, map[ident.Ino]int{ident.Root: files}))
				stopped, err := admin.Config(w.ctx, w.Bucket)
				w.must(err)
				w.Start(simcluster.AllNodes)
				w.must(w.AwaitSettled(w.ctx))
				w.write(c, log, 0, []byte("x"))

				before, drained := sent.handoffs.Load(), make(chan error, 1)
				go func() { drained <- w.Admin().Drain(w.ctx, nil, w.owner()) }()
				var longest time.Duration
				for ; len(drained) == 0; time.Sleep(10 * time.Millisecond) {
					began := time.Now()
					w.write(c, log, 0, []byte("x"))
					longest = max(longest, time.Since(began))
				}
				w.must(<-drained)
				if handoffs := sent.handoffs.Load() - before; handoffs == 0 || longest > time.Second {
					w.Errorf("with a manifest of %d bytes the drain made %d handoffs, and a write waited for %v",
						len(stopped.Shards[0].Base.Manifest), handoffs, longest)
				}
			})
		})
	}
}

// A checkpoint's mark carries the manifest too. Tiny runs and long names stand in for a very large shard.
func TestAShardWithManyRunsTakesChanges(t *testing.T) {
	options := simcluster.Options{Seed: 46, Shards: 1, RunBytes: 512, FlushAfter: 2 * time.Second, Bucket: &bucket.MemoryOptions{MaxLatency: time.Millisecond}}
	simulate(t, options, func(w world) {
		c := w.client("writer")
		var made atomic.Int64
		create := func() error {
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			name := fmt.Sprintf("%06d", made.Add(1)) + strings.Repeat("x", 240)
			_, err := c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG})
			return err
		}
		fill := func(files int) (err error) {
			for i := 0; i < files && err == nil; i++ {
				if err = create(); i%100 == 0 {
					time.Sleep(time.Second)
				}
			}
			return err
		}
		if err := fill(8000); err != nil {
			w.Errorf("create %d gives %v", made.Load(), err)
			w.Kill(simcluster.AllNodes)
			w.Start(simcluster.AllNodes)
			if err := fill(1000); err != nil {
				w.Errorf("after a restart of every node, create %d gives %v", made.Load(), err)
			}
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			if _, err := w.client("reader").Lookup(ctx, ident.Root, "absent"); err != nil {
				status, _ := w.Admin().Status(w.ctx)
				w.Errorf("and a look-up gives %v: %+v", err, status.Problems)
			}
		}
	})
}
