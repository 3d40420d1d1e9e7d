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
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The provider has queued the request of a hook that timed out, and would take the machine once it is in service again.
func TestAMachineIsNotStartedWhileItsStopMayStillLand(t *testing.T) {
	for name, restarted := range map[string]bool{"by the same autoscaler": false, "by the next one": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hangs, started := true, false
				newFleet := func() *autoscale.Machines {
					return &autoscale.Machines{
						Prefix: "n", Zones: []ident.Zone{"a"}, Log: slog.New(slog.DiscardHandler),
						Drain: func(context.Context, ...ident.NodeName) error { return nil },
						Start: func(context.Context, ident.NodeName, ident.Zone) error {
							started = true
							return nil
						},
						Stop: func(ctx context.Context, _ ident.NodeName, _ ident.Zone) error {
							if hangs {
								<-ctx.Done()
							}
							return ctx.Err()
						},
					}
				}
				fleet, nodes := newFleet(), []admin.NodeStatus{{Name: "n0", State: "active"}, {Name: "n1", State: "active"}}
				_ = fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes}, 1)
				if restarted {
					fleet = newFleet()
				}
				grow := func() {
					for range 3 {
						_ = fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes[:1], Parked: []ident.NodeName{"n1"}}, 2)
						time.Sleep(time.Minute)
					}
				}
				if grow(); started {
					t.Fatal("it is started while the provider hangs")
				}
				hangs = false
				if grow(); !started {
					t.Error("it is not started once a stop has finished")
				}
			})
		})
	}
}

// The first autoscaler is killed while its hook hangs, so it tells the cluster nothing more.
func TestAMachineIsNotStartedWhileAnotherAutoscalersStopMayStillLand(t *testing.T) {
	for _, c := range []struct {
		name, place    string
		killed, starts bool
	}{{"on another machine", "there", true, false}, {"on the same machine", "here", true, true}, {"after a stop that finished", "there", false, true}} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				must := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatal(err)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
				defer cancel()
				cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 4, Shards: 1})
				must(err)
				defer cluster.Close()
				operator, started := cluster.Admin(), false
				newFleet := func(place string) *autoscale.Machines {
					return &autoscale.Machines{
						Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Hour, Log: slog.New(slog.DiscardHandler), Place: place,
						Expect: operator.Expect, Drain: operator.Park, Claim: operator.Claim, Release: operator.Release,
						Start: func(context.Context, ident.NodeName, ident.Zone) error { started = true; return nil },
						Stop:  func(context.Context, ident.NodeName, ident.Zone) error { return nil },
					}
				}
				resize := func(fleet *autoscale.Machines, size int) {
					for range 3 {
						status, err := operator.Status(ctx)
						must(err)
						must(fleet.Resize(ctx, status, size))
						time.Sleep(time.Second)
					}
				}
				first, next := newFleet("here"), newFleet(c.place)
				if c.killed {
					first.Release = nil
				}
				resize(first, 3)
				if resize(next, 4); started != c.starts {
					t.Fatalf("started is %v", started)
				} else if started {
					return
				}
				if operator.Expect(ctx, "n3") == nil || operator.Claim(ctx, c.place, "n3") == nil {
					t.Error("an autoscaler with an older status could go on")
				}
				must(operator.Undrain(ctx, "n3"))
				if resize(next, 4); !started || operator.Claim(ctx, "here", "n3") == nil {
					t.Errorf("after the operator's word started is %v, or the first autoscaler could still stop it", started)
				}
			})
		})
	}
}
