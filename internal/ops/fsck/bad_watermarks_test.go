package fsck_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) flushSoon() {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
	defer cancel()
	w.must(w.Admin().Flush(ctx, nil))
}

func TestARunFlushesPastBadWatermarksAndASalvageFindsIt(t *testing.T) {
	for name, fault := range map[string]func(key string) bucket.MemoryOptions{
		"unreadable": func(key string) bucket.MemoryOptions { return bucket.MemoryOptions{BrokenKey: key} },
		"unwritable": func(key string) bucket.MemoryOptions { return bucket.MemoryOptions{LockedPrefix: key} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 90, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
				w.put(ident.Root, "sunday", 1000)
				w.must(w.Stop(w.ctx))
				key := watermark.Key(w.Credential(creds.Admin).Cluster())
				_, before, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
				w.must(err)
				w.Bucket.SetOptions(fault(key))
				w.startAll()
				frame := w.put(ident.Root, "frame", 1000)
				w.flushSoon()
				time.Sleep(time.Minute)
				w.Wipe(simcluster.AllNodes)
				w.Bucket.SetOptions(bucket.MemoryOptions{})
				if _, after, err := w.Bucket.Get(w.ctx, key, bucket.Range{}); err != nil || after != before {
					w.Errorf("the watermarks have been replaced (%v)", err)
				}
				w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
				w.must(w.plan(salvage.Options{}).Apply(w.ctx))
				w.startAll()
				w.expect(frame, contents("frame", 1000))
			})
		})
	}
}

// The backup is from before there was a spare, so the undone runs' stays in the bucket.
func TestASalvageDoesNotGoByASpareThatARestoreHasLeft(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 91, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.put(ident.Root, "sunday", 1000)
		w.must(w.Stop(w.ctx))
		w.must(w.Bucket.Delete(w.ctx, []string{watermark.SpareKey(w.config().Cluster)}))
		restore := backUp(w)
		w.startAll()
		w.put(ident.Root, "monday", 1000)
		w.must(w.Stop(w.ctx))
		restore()
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		if w.inoOf(ident.Root, "sunday") == 0 || w.inoOf(ident.Root, "monday") != 0 {
			w.Error("the salvage has taken the undone run")
		}
	})
}

func TestANewTreeFlushesPastBadWatermarksAndASalvageFindsIt(t *testing.T) {
	for name, found := range map[string]func(w *world){
		"format": func(w *world) {
			place := w.NewBucket()
			w.must(admin.Format(w.ctx, place, 7, 1))
			w.must(w.Adopt(place, 7))
		},
		"restore": func(w *world) { w.must(w.Restore(w.ctx, w.Bucket, w.NewBucket())) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 93, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
				w.must(w.Stop(w.ctx))
				w.Wipe(simcluster.AllNodes)
				found(w)
				w.Bucket.SetOptions(bucket.MemoryOptions{LockedPrefix: watermark.Key(w.config().Cluster)})
				w.startAll()
				frame := w.put(ident.Root, "frame", 1000)
				w.flushSoon()
				w.Wipe(simcluster.AllNodes)
				w.Bucket.SetOptions(bucket.MemoryOptions{})
				w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
				w.must(w.plan(salvage.Options{}).Apply(w.ctx))
				w.startAll()
				w.expect(frame, contents("frame", 1000))
			})
		})
	}
}

// A tree of an earlier release has no spare.
func TestAFirstRunFlushesPastBadWatermarks(t *testing.T) {
	knownbug.Open(t, "T14", "context deadline exceeded")
	simulate(t, simcluster.Options{Seed: 92, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(w *world) {
		w.must(w.Stop(w.ctx))
		cluster := w.config().Cluster
		w.must(w.Bucket.Delete(w.ctx, []string{watermark.SpareKey(cluster)}))
		w.Bucket.SetOptions(bucket.MemoryOptions{BrokenKey: watermark.Key(cluster)})
		w.startAll()
		w.put(ident.Root, "frame", 1000)
		w.flushSoon()
	})
}
