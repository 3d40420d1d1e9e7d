package autoscale_test

import (
	"context"
	"fmt"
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

func TestARestartedAutoscalerLetsNamedMachinesBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		log, began := slog.New(slog.DiscardHandler), time.Now()
		var drained time.Duration
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: 5 * time.Minute, Log: log,
			Start: func(context.Context, ident.NodeName, ident.Zone) error { return nil },
			Stop:  func(context.Context, ident.NodeName, ident.Zone) error { return nil },
			Drain: func(context.Context, ...ident.NodeName) error {
				drained = time.Since(began)
				cancel()
				return ctx.Err()
			},
		}
		err := autoscale.Run(ctx, autoscale.Options{
			Policy: autoscale.Policy{Zones: 3, Min: 3, Max: 30, NodeLoad: 100, ShrinkAfter: 20 * time.Minute},
			Fleet:  fleet, Every: time.Second, Log: log,
			Status: func(context.Context) (*admin.Status, error) {
				status := &admin.Status{Healthy: true, State: config.Running.String()}
				for i := range 6 {
					if name := ident.NodeName(fmt.Sprint("n", i)); i < 3 || time.Since(began) > time.Minute {
						status.Nodes = append(status.Nodes, admin.NodeStatus{Name: name, Zone: simcluster.Zones[i%3], State: config.Active.String()})
					} else {
						status.Awaited = append(status.Awaited, name)
						status.Booting = status.Awaited
					}
				}
				return status, nil
			},
		})
		if err != nil || drained < 20*time.Minute {
			t.Errorf("the first drain comes after %v, and the error is %v", drained, err)
		}
	})
}
