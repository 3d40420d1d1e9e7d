package shard_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestStatusCountsThePausesOfNodesThatHaveLeft(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 6, Shards: 12}, func(w world) {
		w.must(w.Scale(w.ctx, 6))
		w.must(w.Scale(w.ctx, 3))
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		if p := status.HandoffPauses; p.Count < 12 || p.P50 <= 0 || p.All.Worst > 50*time.Millisecond {
			t.Errorf("six shards left and came back, and the pauses read %+v", p)
		}
	})
}
