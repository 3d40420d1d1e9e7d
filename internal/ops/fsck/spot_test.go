package fsck_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestSpotNodesThatVanishFailNoCheck(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 2, Nodes: 5, FirstSpot: 3}, func(w *world) {
		w.put(ident.Root, "frame", 100)
		w.must(w.AwaitSettled(w.ctx))
		w.Kill(simcluster.SpotNodes)
		if report := w.check(); len(report.Unreached) > 0 {
			w.Errorf("it misses the journals of %v", report.Unreached)
		}
	})
}
