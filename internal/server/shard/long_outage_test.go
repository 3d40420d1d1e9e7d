package shard_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A worker dies, and files that it had looked at are removed, so they are kept for a day. Then the bucket is down for a
// long while. The journal is the smallest that is allowed, only so that the while is shorter.
func TestWritesResumeAfterALongOutageInWhichRemovedFilesWereKept(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it takes many minutes under the race detector, so CI runs it without")
	}
	simulate(t, simcluster.Options{Seed: 1, Shards: 2, JournalBytes: 8 << 20}, func(w world) {
		const folders, each = 32, 800
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.Context(), 2*time.Hour)
		defer cancel()
		c, worker := w.client("writer"), w.client("worker")
		worker.Open(w.create(c, ident.Root, "scene", syscall.S_IFREG))
		var dirs [folders]ident.Ino
		inEachFolder := func(job func(dir ident.Ino, name string)) {
			var working sync.WaitGroup
			for _, dir := range dirs {
				working.Go(func() {
					for i := range each {
						job(dir, fmt.Sprint(i))
					}
				})
			}
			working.Wait()
		}
		for i := range dirs {
			dirs[i] = w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
		}
		inEachFolder(func(dir ident.Ino, name string) { w.create(c, dir, name, syscall.S_IFREG) })
		inEachFolder(func(dir ident.Ino, name string) {
			_, err := worker.Lookup(w.ctx, dir, name)
			w.must(err)
		})
		w.Cut("worker")
		inEachFolder(func(dir ident.Ino, name string) { w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: dir, Name: name})) })
		w.must(w.Admin().Flush(w.ctx, nil))

		w.Bucket.SetOptions(bucket.MemoryOptions{Down: true})
		filling, stop := context.WithTimeout(w.ctx, time.Minute)
		for i := 0; filling.Err() == nil; i++ { // frames go on until the journals are full
			if attr, err := c.Create(filling, root, fsop.Create{Dir: dirs[i%folders], Name: fmt.Sprint(i), Mode: syscall.S_IFREG | 0o644}); err == nil {
				_, _ = c.Open(attr.Ino).Write(filling, root, noise(1, 256<<10), 0)
			}
		}
		stop()
		time.Sleep(35 * time.Minute)
		w.Bucket.SetOptions(bucket.MemoryOptions{})

		write := func(name string) error {
			ctx, cancel := context.WithTimeout(w.ctx, 5*time.Minute)
			defer cancel()
			_, err := c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})
			return err
		}
		if write("first") == nil {
			return
		}
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		w.Errorf("5 minutes after the bucket came back, a create still waits. Status says: %q", status.Problems)
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		if write("second") != nil {
			w.Error("so does another, 5 minutes after a restart of every node")
		}
	})
}
