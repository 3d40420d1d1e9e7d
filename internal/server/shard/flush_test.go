package shard_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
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

// One shard's packs take all the node's memory for them, so another's flush waits while its files grow.
func TestPackStaysBoundedWhenItsChunksGrowAfterTheyArePicked(t *testing.T) {
	options := simcluster.Options{Seed: 26, Shards: 9, FlushAfter: 20 * time.Second}
	simulate(t, options, func(w world) {
		current, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		c, dirs := w.client("writer"), map[ident.Shard]ident.Ino{}
		for i := 0; len(dirs) < 3; i++ {
			if dir := w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR); current.Shards[dir.Shard()].Newest().Owner == current.Nodes[0].Boot {
				dirs[dir.Shard()] = dir
			}
		}
		neighbours, data := slices.Sorted(maps.Values(dirs)), make([]byte, chunk.Size)
		data[0], data[chunk.Size-1] = 1, 2
		last := data[chunk.Size-1:] // which gives a chunk its full length
		time.Sleep(2 * time.Minute) // until no other work of the shards needs the bucket
		w.CutBucket(simcluster.AllNodes)
		for i, chunks := range []int{64, 9} {
			ino := w.create(c, neighbours[i], "large", syscall.S_IFREG)
			for index := range chunks {
				w.write(c, ino, (index+1)*chunk.Size-1, last)
			}
			time.Sleep(2 * options.FlushAfter)
		}
		files := make([]ident.Ino, 20)
		for i := range files {
			attr, err := c.Create(w.ctx, root, fsop.Create{Dir: neighbours[2], Name: fmt.Sprint(i), Mode: syscall.S_IFREG | 0o644, Small: true})
			w.must(err)
			files[i] = attr.Ino
			w.write(c, files[i], 0, data[:1])
		}
		time.Sleep(2 * options.FlushAfter)
		for _, ino := range files {
			w.write(c, ino, chunk.Size-1, last)
		}
		w.HealBucket(simcluster.AllNodes)
		w.must(w.Admin().Flush(w.ctx, nil))

		objects, _, err := w.Bucket.List(w.ctx, "", "")
		w.must(err)
		for _, object := range objects {
			if object.Size > 65<<20 {
				w.Errorf("%s has %d MiB", object.Key, object.Size>>20)
			}
		}
		reader := w.client("reader")
		for _, ino := range files {
			w.expect(reader.Open(ino), data)
		}
	})
}
