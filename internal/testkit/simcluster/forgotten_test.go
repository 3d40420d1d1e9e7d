package simcluster_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAForgottenNodeWhoseNameIsDrainedCanStillQuitOrReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		cluster, err := simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Nodes: 5, FirstSpot: 3, Shards: 2})
		must(err)
		defer cluster.Close()
		cluster.Cut(simcluster.SpotNodes)
		time.Sleep(90 * time.Second)
		must(cluster.Admin().Drain(t.Context(), nil, "n3", "n4"))
		cluster.Heal(simcluster.SpotNodes)
		time.Sleep(10 * time.Second)

		notice, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		quitter, err := cluster.Node("n3")
		must(err)
		if err := quitter.Quit(notice); err != nil {
			t.Errorf("the one that is told to quit gives %v", err)
		}
		must(cluster.Admin().Undrain(t.Context(), "n4"))
		time.Sleep(30 * time.Second)
		c, err := admin.Config(t.Context(), cluster.Bucket)
		if must(err); c.NodeByName("n4") == nil || c.NodeByName("n4").State != config.Active {
			t.Errorf("the one that is asked back is %+v", c.NodeByName("n4"))
		}
	})
}
