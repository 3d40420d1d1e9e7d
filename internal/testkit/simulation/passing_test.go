package simulation_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestNoListKeepsTheNameOfAPassingNode(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 7, FirstSpot: 3, Passing: true, Shards: 2}, func(w world) {
		wantNames := func(when string, nodes, left int) {
			c, err := admin.Config(w.ctx, w.Bucket)
			w.must(err)
			if kept := slices.Concat(c.Left, c.Booting, c.Barred, c.Bereft); len(c.Nodes) != nodes || len(kept) != left {
				w.Errorf("%s there are %d nodes, and the lists keep %v", when, len(c.Nodes), kept)
			}
		}
		quitter, err := w.Node("n3")
		w.must(err)
		notice, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		w.must(quitter.Quit(notice))
		w.Wipe("n4")
		w.Cut("n5")
		time.Sleep(90 * time.Second)
		wantNames("after a drain, a death and a cut", 4, 0)
		w.Heal("n5")
		time.Sleep(30 * time.Second)
		wantNames("after the cut", 5, 0)
		w.must(w.Stop(w.ctx))
		wantNames("after a stop", 0, 3)
	})
}
