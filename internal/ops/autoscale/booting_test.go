package autoscale_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The operator has been told that the journals may be deleted. Nodes that started the cluster again would then have
// the only copies of whatever the mounts wrote.
func TestAMachineThatIsStillBootingDoesNotUndoAStop(t *testing.T) {
	for name, returning := range map[string][]simcluster.Target{"alone": {"n3"}, "nor does a day node": {"n3", "n0"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				must := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatal(err)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
				defer cancel()
				cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 4})
				must(err)
				defer cluster.Close()
				starts := make(chan ident.NodeName, 9)
				fleet := &autoscale.Machines{
					Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Hour, Log: slog.New(slog.DiscardHandler), Expect: cluster.Admin().Expect,
					Start: func(_ context.Context, name ident.NodeName, _ ident.Zone) error { starts <- name; return nil },
				}
				status, err := cluster.Admin().Status(ctx)
				must(err)
				must(fleet.Resize(ctx, status, 6))
				cluster.Kill("n3") // it reboots
				must(cluster.Stop(ctx))
				if err := fleet.Resize(ctx, status, 9); err == nil || len(starts) != 2 {
					t.Errorf("going by a status from before the stop, it has started %d machines, and says %v", len(starts), err)
				}

				for _, machine := range returning {
					cluster.Start(machine)
				}
				cluster.Grow(6)
				time.Sleep(time.Minute)
				c, err := admin.Config(ctx, cluster.Bucket)
				if must(err); c.Run != config.Stopped {
					t.Fatalf("the cluster is %v", c.Run)
				}
				must(cluster.Admin().Resume(ctx))
				must(cluster.AwaitSettled(ctx))
			})
		})
	}
}
