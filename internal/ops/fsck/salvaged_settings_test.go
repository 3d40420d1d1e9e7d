package fsck_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestASalvageWithoutTheConfigurationKeepsTheSettings(t *testing.T) {
	for _, watermarksLost := range []bool{false, true} {
		t.Run(fmt.Sprint("watermarksLost=", watermarksLost), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w *world) {
				w.put(ident.Root, "frame", 100)
				w.must(w.Admin().ChangePolicy(w.ctx, config.PolicyChange{AllowACLs: true, Audit: new(true)}))
				w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 1, nil))
				time.Sleep(20 * time.Second)
				before, lost := w.config(), []string{config.Key}
				if watermarksLost {
					lost = append(lost, watermark.Key(before.Cluster))
				}
				w.restart(func() {
					w.must(w.Bucket.Delete(w.ctx, lost))
					w.must(w.plan(salvage.Options{}).Apply(w.ctx))
				})
				time.Sleep(80 * time.Second)
				after := w.config()
				if kept := after.Snapshots.Kept; len(kept) != 1 || kept[0].Number == before.Snapshots.Kept[0].Number || !after.Policy.Equal(&before.Policy) {
					w.Errorf("the snapshots were %+v and are %+v, and the policy is %+v", before.Snapshots, after.Snapshots, after.Policy)
				}
			})
		})
	}
}

func TestASalvageWithoutTheConfigurationBringsBackNoDeletedSnapshot(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w *world) {
		w.put(ident.Root, "frame", 100)
		w.must(w.Admin().CreateSnapshot(w.ctx, "leak", nil))
		w.must(w.Admin().CreateSnapshot(w.ctx, "kept", nil))
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(w.Admin().DeleteSnapshots(w.ctx, []ident.Epoch{w.config().Snapshots.Named("leak").Number}, nil))
		time.Sleep(2 * watermark.Every)
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		if kept := w.config().Snapshots.Kept; len(kept) != 1 || kept[0].Name != "kept" || kept[0].Incomplete {
			w.Errorf("the snapshots are %+v", kept)
		}
	})
}

// An earlier release's salvage stores such a configuration before it finds that it cannot read the shards.
func TestASalvageRaisesAConfigurationThatIsBelowItsShardsLevel(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 1}, func(w *world) {
		w.put(ident.Root, "frame", 100)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Wipe(simcluster.AllNodes)
		store, lowered := config.NewStore(w.Bucket, ident.SeededRandom(1)), *w.config()
		lowered.Level, lowered.Offered = level.Previous, 4
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		_, err := store.Replace(w.ctx, &lowered)
		w.must(err)
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		if got := w.config().Level; got != level.Current {
			w.Errorf("the level is %v after the salvage", got)
		}
		w.Start(simcluster.AllNodes)
	})
}
