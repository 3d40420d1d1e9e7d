package fsck_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestFilesInArchivedPacksAreNamedAndComeBack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 2}, func(w *world) {
		const size = 100_000
		old := w.put(ident.Root, "old", size)
		w.put(w.mkdir(ident.Root, "a"), "older", size)
		w.restart(func() { w.Bucket.SetOptions(bucket.MemoryOptions{ArchivedEnding: "SHPK"}) })
		w.expectHarm("/a/older", "/old")
		w.expect(old, nil)

		w.Bucket.SetOptions(bucket.MemoryOptions{})
		w.expect(old, contents("old", size))
		w.expectHarm()
	})
}

func TestFilesInAPackThatTheStoreAlwaysFailsAreNamed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, Shards: 1}, func(w *world) {
		w.put(ident.Root, "old", 100_000)
		w.restart(func() { w.Bucket.SetOptions(bucket.MemoryOptions{BrokenEnding: "SHPK"}) })
		defer time.AfterFunc(time.Minute, func() { w.Bucket.SetOptions(bucket.MemoryOptions{}) }).Stop()
		w.expectHarm("/old")
	})
}

func TestAStoreThatFailsForAWhileDamagesNoFile(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, Shards: 1}, func(w *world) {
		w.put(ident.Root, "old", 100_000)
		w.restart(func() { w.Bucket.SetOptions(bucket.MemoryOptions{BrokenEnding: "SHPK"}) })
		defer time.AfterFunc(20*time.Second, func() { w.Bucket.SetOptions(bucket.MemoryOptions{}) }).Stop()
		w.expectHarm()
	})
}

func TestAnArchivedRunEndsNoCheckAndNoStop(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4, Shards: 2, RunBytes: 4 << 10}, func(w *world) {
		for i := range 300 { // for a catalog
			w.put(ident.Root, fmt.Sprint(i), 100)
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Bucket.SetOptions(bucket.MemoryOptions{ArchivedEnding: "SHCK"})
		if problems := w.check().Problems; !strings.Contains(fmt.Sprint(problems), "is archived") {
			w.Errorf("it finds %v", problems)
		}
		w.restart(func() { w.Bucket.SetOptions(bucket.MemoryOptions{}) })
		w.expectHarm()
	})
}

// Only an entry that tells something new has to be read.
func TestAnArchivedHistoryStopsNoStartAfterASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 5, Shards: 1}, func(w *world) {
		w.must(errors.Join(w.Admin().RevokeOthers(w.ctx, 9), w.Admin().RevokeOthers(w.ctx, 3), w.Stop(w.ctx)))
		entries, err := watermark.History(w.ctx, config.NewStore(w.Bucket, ident.SeededRandom(1)), w.config().Cluster, 0)
		w.must(err)
		for _, entry := range entries { // as unreadable as an archived one
			_, err := w.Bucket.Put(w.ctx, entry.Key, []byte("unreadable"), bucket.Always)
			w.must(err)
		}
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.must(w.Admin().Resume(w.ctx))
	})
}

func TestASalvageNamesAPulseThatCannotBeRead(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 6, Shards: 1}, func(w *world) {
		time.Sleep(2 * watermark.Every)
		w.Wipe(simcluster.AllNodes)
		key := watermark.Key(w.config().Cluster) + "-gone"
		_, err := w.Bucket.Put(w.ctx, key, []byte("an archived pulse"), bucket.Always)
		w.must(err)
		w.Bucket.SetOptions(bucket.MemoryOptions{ArchivedEnding: "an archived pulse"})
		_, err = salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1)}.Examine(w.ctx)
		if err == nil || !strings.Contains(err.Error(), key+" fails, delete it") {
			w.Errorf("it says %v", err)
		}
		w.must(w.Bucket.Delete(w.ctx, []string{key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
	})
}
