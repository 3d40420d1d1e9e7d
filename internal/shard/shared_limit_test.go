package shard_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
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
