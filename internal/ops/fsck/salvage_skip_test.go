package fsck_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The power cut makes every shard skip positions, and most have no change before it or after.
func TestASalvageMissesNoCheckpointAfterAnEarlierPowerCut(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w *world) {
		file := w.put(ident.Root, "frame", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(10 * time.Second)
		w.Wipe(simcluster.AllNodes)
		plan, err := salvage.Examine(w.ctx, w.Bucket, ident.SeededRandom(1), nil)
		w.must(err)
		for _, s := range plan.Shards {
			if s.Obstacle != nil || s.Skipped != nil {
				w.Errorf("shard %d: %v, %v", s.ID, s.Obstacle, s.Skipped)
			}
		}
		w.salvageThrough(w.Bucket)
		w.expect(file, contents("frame", 1000))
	})
}
