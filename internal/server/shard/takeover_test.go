package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Every shard has runs that its next owner has never seen. Most have unflushed data, which the crash makes urgent.
func TestTakeoverDoesNotQueueBehindFlushes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 13, Shards: 128}, func(w world) {
		c, data := w.client("writer"), noise(1, 1000)
		inos := make([]ident.Ino, 256)
		for i := range inos {
			inos[i] = w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "old", syscall.S_IFREG)
			w.write(c, inos[i], 0, data)
		}
		time.Sleep(time.Second)
		w.must(w.Admin().Flush(w.ctx, nil))
		for _, ino := range inos[:len(inos)/2] { // some shards stay as their digests describe them
			w.write(c, ino, 0, data)
		}
		before, err := w.Admin().Status(w.ctx)
		w.must(err)

		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond, RequestsPerSecond: 10})
		w.Kill("n1")
		killed := time.Now()
		_, err = w.Await(w.ctx, func(s *admin.Status) bool { return s.Serving && s.Epoch > before.Epoch })
		w.must(err)
		if took := time.Since(killed); took > 4*time.Second {
			w.Errorf("every shard was served after %v", took)
		}

		time.Sleep(2 * time.Second) // until the flushes have queued
		reader := w.client("reader")
		for _, ino := range inos[:16] {
			asked := time.Now()
			_, _, err := reader.Stat(w.ctx, ino)
			if w.must(err); time.Since(asked) > 3*time.Second {
				w.Errorf("a cold inode took %v", time.Since(asked))
			}
		}

		// A new owner that began with wrong counts would now store them.
		w.unthrottle()
		for _, ino := range inos {
			w.write(c, ino, 0, data)
		}
		operator := w.Admin()
		w.must(operator.Flush(w.ctx, nil))
		w.Start("n1")
		w.must(w.AwaitSettled(w.ctx))
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		report, err := fsck.Check(w.ctx, fsck.Options{Client: operator.Client, Router: router})
		if w.must(err); len(report.Problems) > 0 {
			w.Errorf("fsck found %v", report.Problems)
		}
	})
}
