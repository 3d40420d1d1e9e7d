package fsck_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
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
