package simulation_test

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// n2 has died, but nobody knows that yet.
func TestAnAutoscalersDrainSparesWhatHasBecomeAZonesLastNode(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
		w.Crash("n2", true)()
		if err := w.Admin().Park(w.ctx, "n3", "n4", "n5"); err == nil || !strings.Contains(err.Error(), "n5 was undone") {
			t.Fatalf("the drain gave %v", err)
		}
		w.must(w.Admin().Park(w.ctx, "n3", "n4"))
		if last := w.config().NodeByName("n5"); last == nil || last.State != config.Active {
			t.Fatalf("the zone's last node is %+v", last)
		}
		w.must(w.Admin().Drain(w.ctx, nil, "n5")) // An operator may.
	})
}
