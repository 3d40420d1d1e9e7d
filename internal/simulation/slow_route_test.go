package simulation_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/knownbug"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

// Its requests take over a hundred times as long as the others', and none is overdue.
func TestANodeWithASlowRouteToTheBucketIsNamed(t *testing.T) {
	knownbug.Open(t, "E8")
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
		w.SlowBucket("n4", 1500*time.Millisecond)
		time.Sleep(20 * time.Second)
		w.wantProblem("n4")
	})
}
