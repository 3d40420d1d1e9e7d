package admin_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// `shoal node lost` "needs only the bucket", and a node "that still runs is refused". Nothing undoes it.
func TestLostRefusesANodeThatStillRuns(t *testing.T) {
	for name, cut := range map[string][]string{
		"the operator reaches only the bucket": {"operator"},
		"only the other nodes cannot reach it": {"n0", "n1"},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 6}, func(s *site) {
				s.Net.Partition(cut, []string{"n2"})
				time.Sleep(30 * time.Second)
				state := s.stored().NodeByName("n2").State
				err := admin.RefuseIfRunning(s.ctx, s.Bucket, s.Net.Host("operator"), "n2") // as the command does
				if err == nil {
					_, _, err = admin.LostOnce(s.ctx, s.Bucket, "n2")
				}
				if err == nil {
					t.Errorf("n2 runs, listens and reaches the bucket, which lists it as %v, and its volume is now lost for good", state)
				}
			})
		})
	}
}

// The lost node is of an earlier release, which cannot read that it is lost. Its pulse is the last at nearly every look.
func TestALostNodesPulseDoesNotHideThatItsNamesakeRuns(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6}, func(s *site) {
		before := s.stored()
		s.Wipe("n2")
		time.Sleep(15 * time.Second)
		if _, _, err := admin.LostOnce(s.ctx, s.Bucket, "n2"); err != nil {
			t.Fatal(err)
		}
		s.Start("n2")
		time.Sleep(15 * time.Second)
		ctx, end := context.WithCancel(s.ctx)
		defer end()
		go func() {
			for random := ident.SeededRandom(1); clock.Sleep(ctx, time.Millisecond) == nil; {
				_ = watermark.Beat(ctx, s.Bucket, before.Cluster, "n2", before.NodeByName("n2").Volume, random, false)
			}
		}()
		s.Net.Partition([]string{"operator"}, []string{"n2"})
		namesake := s.stored().NodeByName("n2")
		if err := admin.RefuseIfRunning(s.ctx, s.Bucket, s.Net.Host("operator"), namesake.VolumeName()); err == nil {
			t.Error("the volume of the running node may be declared lost")
		}
		if runs, err := admin.Runs(s.ctx, s.Bucket, s.Net.Host("operator"), namesake); err != nil || !runs {
			t.Errorf("whether it runs is %v, with %v", runs, err)
		}
	})
}

func TestANodeThatNobodyIsLeftToMarkDownDoesNotRun(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 6}, func(s *site) {
		s.Kill("n1")
		s.Kill("n2")
		time.Sleep(15 * time.Second)
		s.Net.Partition([]string{"operator"}, []string{"n0"})
		for name, want := range map[ident.NodeName]bool{"n0": true, "n1": false} {
			if runs, err := admin.Runs(s.ctx, s.Bucket, s.Net.Host("operator"), s.stored().NodeByName(name)); err != nil || runs != want {
				t.Errorf("for %s it gives %v and %v", name, runs, err)
			}
		}
	})
}

// The machines have started without their journal disks mounted, so shards wait for those disks. A drain that began
// earlier waits too. One that is repeated, as the autoscaler's is every five minutes, must do the same.
func TestADrainDoesNotFreeMachinesWhoseEarlierDisksAreStillNeeded(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 7, Nodes: 6, Shards: 12}, func(s *site) {
		night := []ident.NodeName{"n3", "n4", "n5"}
		for _, machine := range night {
			s.Crash(simcluster.Target(machine), false)
		}
		time.Sleep(time.Second)
		for _, machine := range night {
			s.Wipe(simcluster.Target(machine))
			s.Start(simcluster.Target(machine))
		}
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(s.ctx, 2*time.Minute)
		defer cancel()
		if s.Admin().Drain(ctx, nil, night...) == nil {
			if err := s.settles(); err != nil {
				t.Errorf("they are called safe to terminate, with their disks, while %v", err)
			}
		}
	})
}

// The day node of zone c has failed in the night. The cluster is healthy only because of that zone's night node.
func TestTheAutoscalerLeavesEachZoneALivingNode(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 8, Nodes: 6}, func(s *site) {
		s.Kill("n2")
		time.Sleep(time.Minute)
		operator := s.Admin()
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: 5 * time.Minute, Log: slog.New(slog.DiscardHandler), Expect: operator.Expect,
			Start: func(context.Context, ident.NodeName, ident.Zone) error { return nil }, // its machine stays broken
			Stop: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
				s.Kill(simcluster.Target(name))
				return nil
			},
			Drain: func(ctx context.Context, names ...ident.NodeName) error { return operator.Drain(ctx, nil, names...) },
		}
		ctx, cancel := context.WithTimeout(s.ctx, 3*time.Minute)
		defer cancel()
		s.ok(autoscale.Run(ctx, autoscale.Options{
			Policy: autoscale.Policy{Zones: 3, Min: 3, Max: 6, NodeLoad: 1000, ShrinkAfter: time.Minute},
			Fleet:  fleet, Status: operator.Status, Every: 2 * time.Second, Log: fleet.Log,
		}))
		status, err := s.Admin().Status(s.ctx)
		if s.ok(err); !status.Healthy {
			t.Errorf("it has shrunk a healthy cluster into this: %q", status.Problems)
		}
	})
}

// A node has died, and the operator has started another in its zone, with a number above the fleet's size.
func TestTheAutoscalerLeavesAStandInAlone(t *testing.T) {
	for name, healthy := range map[string]bool{"until the cluster is healthy": false, "and then as its zone's last node": true} {
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Hour, Log: slog.New(slog.DiscardHandler),
			Stop: func(context.Context, ident.NodeName, ident.Zone) error { return nil },
			Drain: func(_ context.Context, names ...ident.NodeName) error {
				t.Errorf("%s: it drains %v", name, names)
				return nil
			},
		}
		status := &admin.Status{Healthy: healthy, Nodes: []admin.NodeStatus{
			{Name: "n0", Zone: "a", State: "active"}, {Name: "n1", Zone: "b", State: "active"},
			{Name: "n2", Zone: "c", State: "down"}, {Name: "n5", Zone: "c", State: "active"},
		}}
		if err := fleet.Resize(t.Context(), status, 3); err != nil {
			t.Error(err)
		}
	}
}

// The operator has been told that the machine is safe to terminate, and may do that at any moment.
func TestTheAutoscalerStartsOnlyTheNamesThatItHasDrainedItself(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 9, Nodes: 6, Shards: 6}, func(s *site) {
		operator, started := s.Admin(), make(chan ident.NodeName, 6)
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Hour, Log: slog.New(slog.DiscardHandler), Expect: operator.Expect, Drain: operator.Park,
			Stop: func(context.Context, ident.NodeName, ident.Zone) error { return nil },
			Start: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
				started <- name
				s.Start(simcluster.Target(name))
				return nil
			},
		}
		resize := func(size int) {
			time.Sleep(10 * time.Second)
			status, err := operator.Status(s.ctx)
			s.ok(err)
			s.ok(fleet.Resize(s.ctx, status, size))
		}
		s.ok(operator.Drain(s.ctx, nil, "n3"))
		if resize(6); len(started) > 0 || operator.Expect(s.ctx, "n3") == nil {
			s.Fatal("it may start a node that is safe to terminate")
		}
		resize(3)
		if resize(6); len(started) != 2 {
			s.Errorf("it has started %d nodes, and had drained 2", len(started))
		}
		s.ok(s.settles())
		s.ok(operator.Undrain(s.ctx, "n3"))
		resize(6)
		if s.ok(s.settles()); len(s.stored().Nodes) != 6 {
			s.Errorf("there are %d nodes", len(s.stored().Nodes))
		}
	})
}
