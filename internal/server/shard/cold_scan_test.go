package shard_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// linkFolder makes a folder of long links, which take as many blocks as thirty times as many files would.
func (w world) linkFolder(c *fsclient.Client, links int) ident.Ino {
	folder := w.create(c, ident.Root, "links", syscall.S_IFDIR)
	for i := range links {
		_, err := c.Create(w.ctx, fsop.User{}, fsop.Create{Dir: folder, Name: fmt.Sprint(i), Mode: syscall.S_IFLNK | 0o777, Target: strings.Repeat("x", 4000)})
		w.must(err)
	}
	return folder
}

func TestPagesOfColdScatteredInodesAreShortAndLackNoName(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 1, CacheBytes: 1 << 20}, func(w world) {
		const links = 1500
		c := w.client("writer")
		folder := w.linkFolder(c, links)
		w.must(w.Admin().CreateSnapshot(w.ctx, "nightly", nil))
		snapshots, err := c.Snapshots(w.ctx, "nightly")
		w.must(err)
		for _, snapshot := range []ident.Epoch{0, snapshots[0].Number} {
			bulk := w.chill(fmt.Sprint("walker", snapshot), nil).Bulk(snapshot)
			first, err := bulk.PageAndDir(w.ctx, folder, 0)
			w.must(err)
			_, entries, err := bulk.List(w.ctx, folder)
			w.must(err)
			names := map[string]bool{}
			for _, e := range entries {
				if e.Inode != nil && e.Inode.Ino == e.Ino {
					names[e.Name] = true
				}
			}
			if len(first.Entries) > fsop.MaxDirPage/2 || len(entries) != links || len(names) != links {
				t.Errorf("snapshot %d: the first page has %d of %d entries, of which %d are distinct and whole", snapshot, len(first.Entries), len(entries), len(names))
			}
		}
	})
}

func TestAWalkOfAColdFolderLeavesAThrottledBucketToJobs(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 76, Shards: 1, CacheBytes: 1 << 20}, func(w world) {
		c := w.client("writer")
		folder := w.linkFolder(c, 3000)
		links := w.list(c, folder)
		c = w.chill("job", nil)
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 100 * time.Millisecond, MaxLatency: 100 * time.Millisecond, RequestsPerSecond: 20})
		ctx, cancel := context.WithCancel(w.ctx)
		var walking sync.WaitGroup
		defer walking.Wait()
		defer cancel()
		walker := w.client("walker").Bulk(0)
		for range 32 {
			walking.Go(func() {
				for ctx.Err() == nil {
					_, _, _ = walker.List(ctx, folder) // It fails only at the end.
				}
			})
		}
		time.Sleep(20 * time.Second)
		w.within(10*time.Second, "forty stats", func() {
			for _, e := range links[len(links)-40:] {
				_, _, err := c.Stat(w.ctx, e.Ino)
				w.must(err)
			}
		})
	})
}
