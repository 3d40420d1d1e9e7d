package shard_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// folderPerShard returns a folder on each shard, in order.
func (w world) folderPerShard(c *fsclient.Client, shards int) []ident.Ino {
	w.Helper()
	folders := make([]ident.Ino, shards)
	for made, found := 0, 0; found < shards; made++ {
		if dir := w.create(c, ident.Root, fmt.Sprint("folder", made), syscall.S_IFDIR); folders[dir.Shard()] == 0 {
			folders[dir.Shard()] = dir
			found++
		}
	}
	return folders
}

// restartCold leaves every shard with a new owner that has read none of its runs.
func (w world) restartCold() {
	w.Helper()
	w.must(w.Admin().Flush(w.ctx, nil))
	w.Kill(simcluster.AllNodes)
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
}

// A write takes its journal credit first, and keeps it while it waits for its inode to come from the bucket.
func TestWritesThatWaitForColdMetadataHoldUpNoOtherShard(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w world) {
		stuck, other := w.client("stuck"), w.client("other")
		var files []ident.Ino
		for _, dir := range w.folderPerShard(stuck, 4) {
			files = append(files, w.create(stuck, dir, "frame", syscall.S_IFREG))
		}
		w.restartCold()
		cfg, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		var cold, warm ident.Ino
		for i := range files {
			for j := range i {
				if cfg.Shards[i].Newest().Owner == cfg.Shards[j].Newest().Owner {
					cold, warm = files[i], files[j]
				}
			}
		}
		data := noise(1, 64<<10)
		w.write(other, warm, 0, data)
		w.CutBucket(simcluster.AllNodes)
		w.write(other, warm, 0, data) // so far the outage stops nothing

		var writers sync.WaitGroup
		defer writers.Wait()
		defer w.HealBucket(simcluster.AllNodes)
		for i := range uint64(8) {
			writers.Go(func() { _, _ = stuck.Open(cold).Write(w.ctx, root, make([]byte, fsop.MaxIO), i*fsop.MaxIO) })
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if _, err := other.Open(warm).Write(ctx, root, data, 0); err != nil {
			status, _ := w.Admin().Status(w.ctx)
			w.Errorf("a write to a warm file of another shard waited for a minute, with the journal %.0f%% full", 100*status.Nodes[0].JournalFill)
		}
	})
}

// The target's shard logs its intent and holds the folder back, while a third shard waits for the bucket before it votes.
func TestARenameThatWaitsForTheBucketLeavesItsTargetFolderReadable(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w world) {
		mover, reader := w.client("mover"), w.client("reader")
		folders := w.folderPerShard(mover, 4)
		from, to := folders[1], folders[2]
		w.must(mover.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: w.nameInRoot(mover, folders[3]), NewDir: from, NewName: "cold"}))
		w.create(mover, from, "warm", syscall.S_IFREG)
		w.restartCold()
		w.must(mover.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: "warm", NewDir: to, NewName: "warm"}))
		w.CutBucket(simcluster.AllNodes)
		_, err := reader.List(w.ctx, to, 0, false)
		w.must(err) // so far the outage stops nothing

		var moving sync.WaitGroup
		defer moving.Wait()
		defer w.HealBucket(simcluster.AllNodes)
		moving.Go(func() {
			_ = mover.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: "cold", NewDir: to, NewName: "cold"})
		})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if _, err := reader.List(ctx, to, 0, false); err != nil {
			w.Errorf("a listing that was cached has waited for a minute: %v", err)
		}
	})
}

func (w world) nameInRoot(c *fsclient.Client, ino ident.Ino) string {
	w.Helper()
	page, err := c.List(w.ctx, ident.Root, 0, false)
	w.must(err)
	for _, line := range page.Entries {
		if line.Ino == ino {
			return line.Name
		}
	}
	w.Fatalf("inode %d is not in the root", ino)
	return ""
}
