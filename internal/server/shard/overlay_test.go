package shard_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The owner alone has lost the bucket, so it writes no checkpoint and can still be drained.
func TestOverlayStaysSmallEnoughToHandOffWithoutTheBucket(t *testing.T) {
	t.Run("drained", func(t *testing.T) {
		fillOverlay(t, func(w world, owner ident.NodeName) { w.must(w.Admin().Drain(w.ctx, nil, owner)) })
	})
	t.Run("taken out of service", func(t *testing.T) { fillOverlay(t, func(world, ident.NodeName) {}) })
}

// fillOverlay writes to a shard whose owner has no bucket until that waits, calls then, and expects a handoff.
func fillOverlay(t *testing.T, then func(w world, owner ident.NodeName)) {
	var sent pauseBytes
	simulate(t, simcluster.Options{Seed: 15, Nodes: 4, Shards: 1, JournalBytes: 512 << 20, Log: slog.New(&sent)}, func(w world) {
		const files = 1100 // with 69 MiB of attributes
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		var owner ident.NodeName
		for _, node := range status.Nodes {
			if node.Shards > 0 {
				owner = node.Name
			}
		}
		w.CutBucket(simcluster.AllNodes) // a node that had lost it alone would lose the shard before it is full

		c, value := w.client("writer"), noise(1, fsop.MaxXattrValue)
		var made atomic.Int64
		finished := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil && made.Load() < files; made.Add(1) {
				var file fsop.Attr
				if file, err = c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(made.Load()), Mode: syscall.S_IFREG | 0o644}); err == nil {
					err = c.SetXattr(w.ctx, root, fsop.SetXattr{Ino: file.Ino, Xattr: fsop.Xattr{Name: "user.big", Value: value}})
				}
			}
			finished <- err
		}()
		time.Sleep(25 * time.Second)
		if bytes := made.Load() * fsop.MaxXattrValue; bytes < 30<<20 || bytes > 33<<20 {
			w.Errorf("the shard took %d MiB without a checkpoint", bytes>>20)
		}

		for _, node := range status.Nodes {
			if node.Name != owner {
				w.HealBucket(simcluster.Target(node.Name))
			}
		}
		then(w, owner)
		w.must(<-finished)
		if sent.handoffs.Load() == 0 {
			w.Error("the shard was taken over, not handed off")
		}
	})
}
