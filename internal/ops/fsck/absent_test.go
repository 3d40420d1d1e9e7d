package fsck_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestFilesWhoseUnflushedBytesAreAwayAreNamed(t *testing.T) {
	options := simcluster.Options{Seed: 1, Nodes: 9, Shards: 27, FlushAfter: time.Hour, CacheBytes: 1 << 10, MetadataBytes: 32 << 20}
	simulate(t, options, func(w *world) {
		const size = 64 << 10
		files, shards := map[string]ident.Ino{}, map[ident.Shard]bool{}
		for i := 0; len(shards) < options.Shards; i++ {
			if dir := w.mkdir(ident.Root, fmt.Sprint(i)); !shards[dir.Shard()] {
				files[fmt.Sprint("/", i, "/frame")], shards[dir.Shard()] = w.put(dir, "frame", size), true
			}
		}
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes >= size {
					return bucket.ErrDenied
				}
				return nil
			})
		}
		leavers := []ident.NodeName{"n3", "n4", "n5", "n6", "n7", "n8"}
		ctx, cancel := context.WithTimeout(w.ctx, 7*time.Second) // The shards have moved, and nothing is copied yet.
		defer cancel()
		if w.Admin().Drain(ctx, nil, leavers...) == nil {
			w.Fatal("the drain has ended")
		}
		for _, name := range leavers {
			w.Kill(simcluster.Target(name))
		}
		time.Sleep(20 * time.Second)
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		problems := w.check().Problems
		if len(problems) == 0 || len(problems) != status.UnreadableShards || slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Harmless || files[p.Path] == 0 }) {
			w.Errorf("%d shards with a file each cannot be read, and the problems are %+v", status.UnreadableShards, problems)
		}
		w.Start(simcluster.AllNodes)
		time.Sleep(20 * time.Second)
		w.expectHarm()
	})
}
