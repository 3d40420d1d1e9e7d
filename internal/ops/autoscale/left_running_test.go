package autoscale_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The cluster lists such a machine as it does one that has been down for so long that it is forgotten.
func TestASurplusMachineIsStoppedThoughItsNodeIsNotInTheCluster(t *testing.T) {
	wantCalls(t, 3, func(context.Context, *simcluster.Cluster) error { return nil }, []int{4, 4, 3, 3, 3, 4, 4}, "start n3", "stop n3", "start n3")
}

func TestASurplusMachineWhoseNodeLeftInAStopIsStopped(t *testing.T) {
	wantCalls(t, 4, func(ctx context.Context, c *simcluster.Cluster) error {
		if err := errors.Join(c.Stop(ctx), admin.ResumeFromBucket(ctx, c.Bucket)); err != nil {
			return err
		}
		for _, name := range []simcluster.Target{"n0", "n1", "n2"} {
			c.Start(name)
		}
		return c.AwaitSettled(ctx)
	}, []int{3, 3, 3, 3}, "stop n3")
}

// wantCalls prepares a cluster, and has a new fleet take each size in turn. Its scripts do nothing.
func wantCalls(t *testing.T, nodes int, prepare func(context.Context, *simcluster.Cluster) error, sizes []int, want ...string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		if err := prepare(ctx, cluster); err != nil {
			t.Fatal(err)
		}
		var calls []string
		note := func(verb string) autoscale.Hook {
			return func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
				calls = append(calls, verb+" "+string(name))
				return nil
			}
		}
		operator := cluster.Admin()
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Hour, Log: slog.New(slog.DiscardHandler), Place: "here",
			Expect: operator.Expect, Drain: operator.Park, Claim: operator.Claim, Release: operator.Release, Start: note("start"), Stop: note("stop"),
		}
		for _, size := range sizes {
			time.Sleep(2 * time.Second)
			status, err := operator.Status(ctx)
			if err == nil {
				err = fleet.Resize(ctx, status, size)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(calls, want) {
			t.Errorf("the calls were %q", calls)
		}
	})
}

// The node has exited after its drain, and starting a machine that is up does nothing.
func TestAMachineWhoseStopFailedComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, up, joined := 2, true, false
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: []ident.Zone{"a"}, JoinTimeout: 5 * time.Minute, Log: slog.New(slog.DiscardHandler),
			Drain: func(context.Context, ...ident.NodeName) error { return nil },
			Start: func(context.Context, ident.NodeName, ident.Zone) error {
				up, joined = true, joined || !up
				return nil
			},
			Stop: func(context.Context, ident.NodeName, ident.Zone) error {
				if failures--; failures >= 0 {
					return errors.New("the provider is down")
				}
				up = false
				return nil
			},
		}
		nodes := []admin.NodeStatus{{Name: "n0", State: "active"}, {Name: "n1", State: "active"}}
		_ = fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes}, 1)
		for minutes := 0; !joined; minutes++ {
			if minutes == 20 {
				t.Fatal("the node never comes back")
			}
			time.Sleep(time.Minute)
			_ = fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes[:1]}, 2)
		}
	})
}

func TestAMachineThatIsWantedBackDuringItsDrainComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		up, joined := true, false
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: []ident.Zone{"a"}, JoinTimeout: 5 * time.Minute, Log: slog.New(slog.DiscardHandler),
			Drain: func(context.Context, ...ident.NodeName) error { return nil },
			Stop:  func(context.Context, ident.NodeName, ident.Zone) error { up = false; return nil },
			Start: func(context.Context, ident.NodeName, ident.Zone) error {
				up, joined = true, joined || !up
				return nil
			},
		}
		nodes := []admin.NodeStatus{{Name: "n0", State: "active"}, {Name: "n1", State: "draining", Leaving: true}}
		for minutes := 0; !joined; minutes, nodes = minutes+1, nodes[:1] {
			if minutes == 20 {
				t.Fatal("the node never comes back")
			}
			_ = fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: nodes, Parked: []ident.NodeName{"n1"}}, 2)
			time.Sleep(time.Minute)
		}
	})
}

func TestAMachineThatAnEarlierAutoscalerHasDrainedIsStopped(t *testing.T) {
	stops := 0
	fleet := &autoscale.Machines{
		Prefix: "n", Zones: []ident.Zone{"a"}, Log: slog.New(slog.DiscardHandler),
		Drain: func(context.Context, ...ident.NodeName) error { return nil },
		Stop:  func(context.Context, ident.NodeName, ident.Zone) error { stops++; return nil },
	}
	status := &admin.Status{Healthy: true, Nodes: []admin.NodeStatus{{Name: "n0", State: "active"}}, Parked: []ident.NodeName{"n1", "other2"}}
	for range 2 {
		if err := fleet.Resize(t.Context(), status, 1); err != nil || stops != 1 {
			t.Errorf("it has run %d stops, and gives %v", stops, err)
		}
	}
}

func TestAZonesLastSteadyMachineIsKeptThoughItsNodeLeaves(t *testing.T) {
	var stopped []ident.NodeName
	fleet := &autoscale.Machines{
		Prefix: "n", Zones: []ident.Zone{"a", "b"}, Log: slog.New(slog.DiscardHandler),
		Drain: func(context.Context, ...ident.NodeName) error { return nil },
		Stop: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
			stopped = append(stopped, name)
			return nil
		},
	}
	status := &admin.Status{Nodes: []admin.NodeStatus{
		{Name: "n0", Zone: "a", State: "active"},
		{Name: "n2", Zone: "a", State: "draining", Leaving: true},
		{Name: "n3", Zone: "b", State: "draining", Leaving: true},
	}}
	if err := fleet.Resize(t.Context(), status, 1); err != nil || !slices.Equal(stopped, []ident.NodeName{"n2"}) {
		t.Errorf("it has stopped %v, and gives %v", stopped, err)
	}
}
