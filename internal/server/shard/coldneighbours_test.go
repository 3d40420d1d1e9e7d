package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A client fetches a folder's other inodes on a guess, both with its listing and after it.
func TestWarmNamesDoNotWaitForTheirColdNeighbours(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 71, Shards: 1}, func(w world) {
		c, names := w.client("writer"), []string{"a", "b", "c", "d", "e"}
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		for _, name := range names {
			w.create(c, show, name, syscall.S_IFREG)
		}
		for i := range 10000 { // Long links stand for a large tree, which is not loaded at once.
			dir, target := ident.Root, make([]byte, 4000)
			for j := range target {
				target[j] = byte(1 + rand.N(255))
			}
			if i%100 == 99 {
				dir = show
			}
			_, err := c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: fmt.Sprint("old", i), Mode: syscall.S_IFLNK, Target: string(target)})
			w.must(err)
		}
		stat := func(c *fsclient.Client, name string) error {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
			defer cancel()
			found, err := c.Lookup(ctx, show, name)
			if err == nil {
				_, _, err = c.Stat(ctx, found.Ino)
			}
			return err
		}
		lister := w.chill("lister", nil)
		for _, name := range names {
			w.must(stat(w.client("warms-"+name), name))
		}
		time.Sleep(10 * time.Second)
		w.Bucket.SetOptions(bucket.MemoryOptions{Down: true})
		defer w.Bucket.SetOptions(bucket.MemoryOptions{})
		worker := w.client("worker")
		w.list(lister, show)
		for _, name := range names {
			w.must(stat(worker, name))
			w.must(stat(lister, name))
		}
		w.within(2*time.Second, "a listing", func() { w.list(worker, show) })
		if stat(worker, "old1499") == nil {
			t.Fatal("the neighbours were not cold")
		}
	})
}
