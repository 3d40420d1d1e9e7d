package autoscale_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/autoscale"
	"github.com/shoal-fs/shoal/internal/ident"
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
