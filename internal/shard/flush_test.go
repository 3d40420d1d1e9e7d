package shard_test

import (
	"bytes"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

func TestBusyShardHonoursALongFlushAfter(t *testing.T) {
	const flushAfter = 13 * time.Minute
	simulate(t, simcluster.Options{Seed: 23, Shards: 1, FlushAfter: flushAfter}, func(w world) {
		c := w.client("writer")
		ino := w.create(c, ident.Root, "log", syscall.S_IFREG)
		for began := time.Now(); time.Since(began) < flushAfter+time.Minute; time.Sleep(20 * time.Second) {
			w.write(c, ino, 0, []byte("alive"))
		}
		if w.packedBytes() == 0 {
			w.Error("nothing has reached the bucket")
		}
	})
}

// A read walks all of its chunk's unflushed writes, and after a takeover finds them in the bucket, a block at a time.
func TestManyTinyWritesAreFlushedEarly(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 25, Shards: 1}, func(w world) {
		c := w.client("writer")
		f := c.Open(w.create(c, ident.Root, "log", syscall.S_IFREG))
		var writers sync.WaitGroup
		for range 100 {
			writers.Go(func() {
				for range 85 {
					if _, err := f.Append(w.ctx, root, []byte("x")); err != nil {
						w.Error(err)
					}
				}
			})
		}
		writers.Wait()
		time.Sleep(20 * time.Second)
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); status.DirtyBytes > 1000 {
			w.Errorf("%d writes of one byte are not in the bucket", status.DirtyBytes)
		}
		w.expect(f, bytes.Repeat([]byte("x"), 8500))
	})
}
