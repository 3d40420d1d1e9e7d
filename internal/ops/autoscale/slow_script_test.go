package autoscale_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// cloud has six steady nodes and three spot nodes in three zones. The --stop of n9 takes four minutes.
type cloud struct {
	mu      sync.Mutex
	states  map[ident.NodeName]string
	taken   time.Time // Until then a --start finds its machine running, and does nothing.
	drained []ident.NodeName
}

func (c *cloud) with(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *cloud) look() *admin.Status {
	status := &admin.Status{Healthy: true, Parked: []ident.NodeName{"n9"}}
	c.with(func() {
		for name, state := range c.states {
			number := int(name[1] - '0')
			status.Nodes = append(status.Nodes, admin.NodeStatus{Name: name, State: state, Zone: simcluster.Zones[number%3], Spot: number >= 6})
			status.Healthy = status.Healthy && state == "active"
		}
	})
	return status
}

// holdCloud holds it at a size for some time, with an event after 10 s.
func holdCloud(t *testing.T, size int, length time.Duration, event func(*cloud)) *cloud {
	c := &cloud{states: map[ident.NodeName]string{}}
	for number := range 9 {
		c.states[ident.NodeName(fmt.Sprint("n", number))] = "active"
	}
	fleet := &autoscale.Machines{
		Prefix: "n", Zones: simcluster.Zones, FirstSpot: 6, JoinTimeout: 5 * time.Minute, Patience: time.Second, Log: slog.New(slog.DiscardHandler),
		Start: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
			c.with(func() {
				if time.Now().After(c.taken) {
					c.states[name] = "active"
				}
			})
			return nil
		},
		Stop: func(_ context.Context, name ident.NodeName, _ ident.Zone) error {
			if name == "n9" {
				time.Sleep(4 * time.Minute)
			}
			return nil
		},
		Drain: func(_ context.Context, names ...ident.NodeName) error {
			if !c.look().Healthy && names[0] != "n9" {
				t.Errorf("it drains %v in a cluster that is not healthy", names)
			}
			c.with(func() {
				c.drained = append(c.drained, names...)
				maps.DeleteFunc(c.states, func(name ident.NodeName, _ string) bool { return slices.Contains(names, name) })
			})
			return nil
		},
	}
	time.AfterFunc(10*time.Second, func() { c.with(func() { event(c) }) })
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		if err := fleet.Resize(t.Context(), c.look(), size); err != nil {
			t.Error(err)
		}
	}
	time.Sleep(time.Hour)
	return c
}

func TestNoDrainGoesByAStatusFromBeforeASlowScript(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if c := holdCloud(t, 3, time.Minute, func(c *cloud) { c.states["n0"] = "down" }); !slices.Contains(c.drained, "n3") {
			t.Errorf("it has drained only %v", c.drained)
		}
	})
}

func TestSpotNodesComeBackSoonBesideASlowScript(t *testing.T) {
	for _, notice := range []time.Duration{0, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := holdCloud(t, 9, time.Minute+notice, func(c *cloud) {
				delete(c.states, "n7")
				c.taken = time.Now().Add(notice)
			})
			if c.states["n7"] != "active" {
				t.Errorf("a spot node that left with a notice of %v is still away", notice)
			}
		})
	}
}

func TestASpotMachineWhoseNodeHasExitedIsStoppedAndStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status, on := &admin.Status{Healthy: true, Nodes: []admin.NodeStatus{{Name: "n0", State: "active"}}}, true
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, FirstSpot: 1, JoinTimeout: 5 * time.Minute, Log: slog.New(slog.DiscardHandler),
			Start: func(context.Context, ident.NodeName, ident.Zone) error {
				if !on {
					status.Nodes = append(status.Nodes, admin.NodeStatus{Name: "n1", State: "active", Spot: true})
				}
				return nil
			},
			Stop:  func(context.Context, ident.NodeName, ident.Zone) error { on = false; return nil },
			Drain: func(context.Context, ...ident.NodeName) error { return nil },
		}
		for began := time.Now(); len(status.Nodes) == 1; time.Sleep(5 * time.Second) {
			if err := fleet.Resize(t.Context(), new(*status), 2); err != nil || time.Since(began) > 6*time.Minute || !on && time.Since(began) < 5*time.Minute {
				t.Fatalf("after %v the node is missing, its machine is on: %v, and a round gives %v", time.Since(began), on, err)
			}
		}
	})
}

func TestOneHungScriptHoldsUpNoOtherMachineOfItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starts atomic.Int64
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, FirstSpot: 1, JoinTimeout: 5 * time.Minute, Patience: time.Second, Log: slog.New(slog.DiscardHandler),
			Start: func(ctx context.Context, name ident.NodeName, _ ident.Zone) error {
				if name == "n2" {
					<-ctx.Done()
				}
				starts.Add(1)
				return nil
			},
		}
		defer fleet.Wait()
		for began := time.Now(); starts.Load() < 2; time.Sleep(5 * time.Second) {
			err := fleet.Resize(t.Context(), &admin.Status{Healthy: true, Nodes: []admin.NodeStatus{{Name: "n0", State: "active"}}}, 3)
			if err != nil || time.Since(began) > time.Minute {
				t.Fatalf("after %v n1 has not been started again, and a round gives %v", time.Since(began), err)
			}
		}
	})
}
