package fsck_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnInterruptedSalvageGivesATrueTimeThoughTheConfigurationIsThenLost(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 91, Shards: 1}, func(w *world) {
		w.put(ident.Root, "flushed", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(10 * time.Second)
		w.put(ident.Root, "lost", 1000)
		written := time.Now()
		w.Wipe(simcluster.AllNodes)

		interrupt := func(*salvage.Plan) error { return context.Canceled }
		if err := w.plan(salvage.Options{Report: interrupt}).Apply(w.ctx); !errors.Is(err, context.Canceled) {
			w.Fatalf("the first salvage ends with %v", err)
		}
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		if bound := w.plan(salvage.Options{}).KeptBefore(); bound.After(written) {
			w.Errorf("the repeat gives a time %v after a write that is lost", bound.Sub(written))
		}
	})
}

// The second interruption leaves a new configuration, which knows nothing of the first salvage.
func TestEachRepeatOfAnInterruptedSalvageGivesItsTimeAndItsFiles(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 92, Shards: 1}, func(w *world) {
		w.put(ident.Root, "first", 1000)
		flushed := make(chan error, 1)
		go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
		for i := 0; len(flushed) == 0; i++ { // the checkpoint describes bytes that are only in the journals
			w.put(ident.Root, fmt.Sprint(i), 1000)
			time.Sleep(time.Millisecond)
		}
		w.must(<-flushed)
		time.Sleep(5 * time.Second) // for later watermarks
		watermarks := watermark.Key(w.config().Cluster)
		w.Wipe(simcluster.AllNodes)

		var first salvage.Shard
		for i, lost := range [][]string{{config.Key}, nil, {config.Key, watermarks}, nil} {
			plan := w.plan(salvage.Options{Report: func(*salvage.Plan) error { return context.Canceled }, Random: ident.SeededRandom(uint64(1000 + i))})
			if err := plan.Apply(w.ctx); !errors.Is(err, context.Canceled) {
				w.Fatalf("salvage %d ends with %v", i, err)
			}
			now := plan.Shards[0]
			if i == 0 {
				if first = now; len(first.Damaged) == 0 || first.KeptBefore.IsZero() {
					w.Fatalf("nothing is tested by %+v", first)
				}
			}
			sameFile := func(a, b salvage.File) bool { return a.Ino == b.Ino }
			if !now.KeptBefore.Equal(first.KeptBefore) || !slices.EqualFunc(now.Damaged, first.Damaged, sameFile) {
				w.Errorf("repeat %d gives %v and %d files, for %v and %d", i, now.KeptBefore, len(now.Damaged), first.KeptBefore, len(first.Damaged))
			}
			if lost != nil {
				w.must(w.Bucket.Delete(w.ctx, lost))
			}
		}
	})
}

// Nodes that run between the two salvages replace the watermarks' copy of the list.
func TestARepeatedSalvageNamesTheSnapshotsThatItGivesUp(t *testing.T) {
	for _, nodesRan := range []bool{false, true} {
		t.Run(fmt.Sprint("nodesRan=", nodesRan), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 93, Shards: 1}, func(w *world) {
				frame := w.put(ident.Root, "flushed", 1000)
				w.must(w.Admin().CreateSnapshot(w.ctx, "old", nil))
				w.must(w.Admin().Flush(w.ctx, nil))
				w.put(ident.Root, "lost", 1000)
				w.must(w.Admin().CreateSnapshot(w.ctx, "young", nil))
				time.Sleep(5 * time.Second) // for the watermarks
				w.Wipe(simcluster.AllNodes)
				w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))

				interrupt := func(*salvage.Plan) error { return context.Canceled }
				if err := w.plan(salvage.Options{Report: interrupt}).Apply(w.ctx); !errors.Is(err, context.Canceled) {
					w.Fatalf("the first salvage ends with %v", err)
				}
				if nodesRan {
					w.Start(simcluster.AllNodes)
					time.Sleep(20 * time.Second)
					w.Wipe(simcluster.AllNodes)
				}
				var named []string
				note := func(plan *salvage.Plan) error { named = plan.SnapshotsGivenUp(); return nil }
				if w.must(w.plan(salvage.Options{Report: note, Random: ident.SeededRandom(2)}).Apply(w.ctx)); !slices.Equal(named, []string{"young"}) {
					w.Errorf("the repeat gives up %v", named)
				}
				w.startAll()
				w.expectPast("old", frame, contents("flushed", 1000))
			})
		})
	}
}

func TestARepeatedSalvagePutsNoSnapshotIntoAnOldSchedule(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 94, Shards: 1}, func(w *world) {
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 5, nil))
		w.must(w.Stop(w.ctx))
		w.startAll() // The history now has that schedule.
		time.Sleep(150 * time.Second)
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 0, nil))
		w.must(w.Stop(w.ctx))
		cluster := w.config().Cluster
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key, watermark.Key(cluster), watermark.SpareKey(cluster)}))

		interrupt := func(*salvage.Plan) error { return context.Canceled }
		if err := w.plan(salvage.Options{Report: interrupt}).Apply(w.ctx); !errors.Is(err, context.Canceled) {
			w.Fatalf("the first salvage ends with %v", err)
		}
		w.must(w.plan(salvage.Options{Random: ident.SeededRandom(2)}).Apply(w.ctx))
		if kept := w.config().Snapshots.Kept; len(kept) < 2 || len(kept[len(kept)-1].KeptFor) > 0 {
			w.Errorf("the snapshots are %+v", kept)
		}
	})
}
