package shard_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Each GET outlasts the patience of a prepare, so the load must go on after that has given way.
func TestARenameEndsThoughItsMetadataComesFromASlowBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w world) {
		c := w.client("mover")
		from, to := w.folderBornOn(c, ident.Root, "from", 1), w.folderBornOn(c, ident.Root, "to", 2)
		cold := w.create(c, w.folderBornOn(c, ident.Root, "home", 3), "cold", syscall.S_IFREG)
		_, err := c.Link(w.ctx, root, fsop.Link{Dir: from, Name: "cold", Ino: cold})
		w.must(err)
		time.Sleep(fsop.KeepOpenFor + 30*time.Second) // for the purge, which would warm the shard
		c = w.chill("later", nil)
		w.Bucket.SetOptions(bucket.MemoryOptions{RangeLatency: 3 * time.Second})
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		w.must(c.Rename(ctx, root, fsop.Rename{Dir: from, Name: "cold", NewDir: to, NewName: "cold"}))
	})
}

// One shard's checkpoint is gone, so it never starts.
func TestFoldersCanBeMadeWhileAnotherShardWaits(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 2, RunBytes: 1 << 10}, func(w world) {
		c := w.client("before")
		away := w.folderBornOn(c, ident.Root, "away", 1)
		for i := range 300 {
			w.create(c, away, fmt.Sprint(i), syscall.S_IFREG)
		}
		w.must(w.Stop(w.ctx))
		catalog, _ := newestObjectOf(w, 1)
		w.must(w.Bucket.Delete(w.ctx, []string{catalog}))
		w.Start(simcluster.AllNodes)
		time.Sleep(20 * time.Second)
		c = w.client("after")
		for i := range 20 {
			ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
			made, err := c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755})
			if cancel(); err != nil || made.Ino.Shard() != 0 {
				w.Fatalf("folder %d is on shard %d, with the error %v", i, made.Ino.Shard(), err)
			}
		}
	})
}

func TestASmallNodesOverlaysKeepWithinItsMemoryWithoutTheBucket(t *testing.T) {
	const shards, budget = 48, 4 << 20
	simulate(t, simcluster.Options{Seed: 3, Shards: shards, JournalBytes: 256 << 20, BacklogBytes: budget}, func(w world) {
		c, value := w.client("writer"), noise(1, 60_000)
		folders := w.folderPerShard(c, shards)
		w.CutBucket(simcluster.AllNodes)
		made := 0
		tag := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(w.ctx, timeout)
			defer cancel()
			made++
			file, err := c.Create(ctx, root, fsop.Create{Dir: folders[made%shards], Name: fmt.Sprint(made), Mode: syscall.S_IFREG | 0o644, Small: true})
			if err == nil {
				err = c.SetXattr(ctx, root, fsop.SetXattr{Ino: file.Ino, Xattr: fsop.Xattr{Name: "user.big", Value: value}})
			}
			return err
		}
		for tag(5*time.Second) == nil {
			if made*len(value) > 3*2*budget {
				w.Fatalf("three nodes have taken %d MiB", made*len(value)>>20)
			}
		}
		if made*len(value) < budget {
			w.Errorf("changes wait after only %d files", made)
		}
		w.HealBucket(simcluster.AllNodes)
		for range 500 {
			w.must(tag(30 * time.Second))
		}
	})
}
