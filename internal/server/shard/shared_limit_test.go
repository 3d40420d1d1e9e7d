package shard_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A pulse from each node every 2 s would be more than the store takes.
func TestPulsesLeaveAThrottledBucketToTheFlushes(t *testing.T) {
	const nodes, putsPerSecond, seconds = 9, 4, 40
	simulate(t, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 128}, func(w world) {
		c := w.client("writer")
		for i := range 400 {
			w.write(c, w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "file", syscall.S_IFREG), 0, []byte{1})
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{RequestsPerSecond: putsPerSecond, OnlyWritesLimited: true})
		ctx, cancel := context.WithCancel(w.ctx)
		flushed := make(chan struct{})
		go func() { defer close(flushed); _ = w.Admin().Flush(ctx, nil) }()
		defer func() { cancel(); <-flushed }()

		type pulse struct {
			key  string
			etag bucket.ETag
		}
		seen := map[pulse]bool{}
		for range seconds {
			time.Sleep(time.Second)
			page, _, err := w.Bucket.List(w.ctx, config.WatermarksPrefix, "")
			w.must(err)
			for _, listed := range page {
				if line, etag, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{}); err == nil && len(line) < 64 {
					seen[pulse{listed.Key, etag}] = true
				}
			}
		}
		// Each has one from before, perhaps one as the throttling begins, and then one after each rest.
		if w.Log(len(seen)); len(seen) < nodes || len(seen) > nodes*5 {
			w.Errorf("%d pulses were stored in %d s", len(seen), seconds)
		}
	})
}

// Each node has over a minute of small flushes queued when a burst fills the journals.
func TestWritersDoNotWaitBehindACrowdOfSmallFlushes(t *testing.T) {
	const shards, pieces = 192, 20
	options := simcluster.Options{Seed: 1, Nodes: 3, Shards: shards, JournalBytes: 16 << 20, FlushAfter: 5 * time.Second, Generated: true}
	simulate(t, options, func(w world) {
		c := w.client("writer")
		var crowd sync.WaitGroup
		for i := range 2 * shards {
			crowd.Go(func() {
				w.write(c, w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "file", syscall.S_IFREG), 0, []byte{1})
			})
		}
		crowd.Wait()
		w.Bucket.SetOptions(bucket.MemoryOptions{RequestsPerSecond: 5, OnlyWritesLimited: true})
		time.Sleep(10 * time.Second)
		f, piece, began := c.Open(w.create(c, ident.Root, "frame", syscall.S_IFREG)), make([]byte, 1<<20), time.Now()
		defer f.Close()
		for i := range int64(pieces) {
			simcluster.Generate(piece, 1, i<<20)
			_, err := f.Write(w.ctx, root, piece, uint64(i<<20))
			w.must(err)
		}
		if took := time.Since(began); took > 45*time.Second {
			w.Errorf("the frame took %v", took)
		}
	})
}

// A flush leaves nothing dirty, but only the checkpoint after it frees the journal. The store refuses the small packs for
// good, so about 20 are always queued on each node, and are tried at one a second.
func TestTheCheckpointAfterALargeFlushDoesNotYield(t *testing.T) {
	const shards, small, large = 64, 16 << 10, 2 << 20
	simulate(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: shards, FlushAfter: 5 * time.Second}, func(w world) {
		c := w.client("writer")
		files := map[ident.Shard]ident.Ino{}
		for i := range 2 * shards {
			file := w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "file", syscall.S_IFREG)
			files[file.Shard()] = file
		}
		w.flush()
		for _, node := range w.Names(simcluster.AllNodes) {
			w.SetProxy(node, func(bodyBytes int) error {
				if bodyBytes >= small && bodyBytes < large {
					return bucket.ErrThrottled
				}
				return nil
			})
		}
		frame := files[slices.Max(slices.Collect(maps.Keys(files)))]
		delete(files, frame.Shard())
		for _, file := range files {
			w.write(c, file, 0, noise(1, small))
		}
		time.Sleep(20 * time.Second)

		w.write(c, frame, 0, noise(2, large))
		sincePack := func() []bucket.Object {
			objects, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(frame.Shard()), "")
			w.must(err)
			if i := slices.IndexFunc(objects, func(o bucket.Object) bool { return o.Size >= large }); i >= 0 {
				return objects[i:]
			}
			return nil
		}
		for len(sincePack()) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		if time.Sleep(5 * time.Second); len(sincePack()) < 2 {
			w.Error("the checkpoint still waits, 5 s after the pack was stored")
		}
	})
}
