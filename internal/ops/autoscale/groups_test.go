package autoscale_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// withSpots returns a status with a steady node and a dead spot node in each zone, and a living spot node for each letter.
func withSpots(zones string) *admin.Status {
	status := admin.Status{Healthy: true, State: config.Running.String()}
	for _, zone := range []ident.Zone{"a", "b", "c"} {
		status.Nodes = append(status.Nodes, admin.NodeStatus{Zone: zone, State: "active"}, admin.NodeStatus{Zone: zone, State: "down", Spot: true})
	}
	for _, zone := range zones {
		status.Nodes = append(status.Nodes, admin.NodeStatus{Zone: ident.Zone(zone), State: "active", Spot: true})
	}
	return &status
}

func TestGroupsAreToldTheirSizesUntilTheyHaveThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var calls []string
		var act func(context.Context, ident.Zone) error
		groups := &autoscale.Groups{Steady: 3, Zones: []ident.Zone{"a", "b", "c"}, JoinTimeout: 2 * time.Minute, Log: slog.New(slog.DiscardHandler)}
		groups.Set = func(ctx context.Context, zone ident.Zone, size int) error {
			mu.Lock()
			calls = append(calls, fmt.Sprint(zone, size))
			mu.Unlock()
			if act == nil {
				return nil
			}
			return act(ctx, zone)
		}
		// rounds resizes each second for a while, and checks which calls that makes, and whether it reports an error.
		rounds := func(what string, length time.Duration, spots string, size int, want string, fails bool) {
			t.Helper()
			var err error
			for range length / time.Second {
				err = errors.Join(err, groups.Resize(t.Context(), withSpots(spots), size))
				time.Sleep(time.Second)
				synctest.Wait()
			}
			if got := strings.Join(slices.Sorted(slices.Values(calls)), " "); got != want || (err != nil) != fails {
				t.Errorf("%s: the calls are %q, want %q; the error is %v", what, got, want, err)
			}
			calls = nil
		}
		if size := groups.Inherited(withSpots("aab")); size != 12 {
			t.Errorf("with two living nodes and a silent one in the largest group, the size is %d", size)
		}
		rounds("at the start", time.Hour, "", 3, "a0 b0 c0", false)
		rounds("while machines boot", time.Minute, "", 9, "a2 b2 c2", false)
		rounds("once they have joined", time.Hour, "aabbcc", 9, "", false)
		rounds("while a machine is replaced", time.Minute, "aabcc", 9, "", false)
		rounds("if it is not", 2*time.Minute, "aabcc", 9, "b2", false)
		act = func(ctx context.Context, zone ident.Zone) error {
			switch zone {
			case "a":
				<-ctx.Done()
				return ctx.Err()
			case "b":
				return errors.New("throttled")
			}
			return nil
		}
		rounds("if one hangs and one fails", 45*time.Second, "abc", 6, "a1 b1 b1 c1", true)
		act = nil
		rounds("beside the one that hangs", time.Minute, "", 3, "b0 c0", false)
		rounds("once that is given up", time.Hour, "", 3, "a0", true)
		groups.Wait()
	})
}

// sizesAfterARestart runs a new autoscaler under a load that fits two spot nodes in each zone, and returns what it asks for.
func sizesAfterARestart(t *testing.T, length time.Duration, schedule []autoscale.Period, statusAt func(time.Duration) *admin.Status) (sizes []int) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		log, began := slog.New(slog.DiscardHandler), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		groups := &autoscale.Groups{Steady: 3, Zones: []ident.Zone{"a", "b", "c"}, JoinTimeout: 5 * time.Minute, Log: log}
		groups.Set = func(_ context.Context, _ ident.Zone, size int) error {
			mu.Lock()
			defer mu.Unlock()
			sizes = append(sizes, size)
			return nil
		}
		err := autoscale.Run(ctx, autoscale.Options{
			Policy: autoscale.Policy{Zones: 3, Min: 3, Max: 30, Schedule: schedule, NodeLoad: 100, GrowAfter: 10 * time.Minute, ShrinkAfter: 20 * time.Minute},
			Fleet:  groups, Every: time.Second, Log: log,
			Status: func(context.Context) (*admin.Status, error) {
				status := statusAt(time.Since(began))
				status.Load = 601
				return status, nil
			},
		})
		if err != nil {
			t.Error(err)
		}
	})
	return slices.Compact(sizes)
}

func TestARestartedAutoscalerEndsNoMachineThatItCannotSee(t *testing.T) {
	const full = "aaabbbccc"
	outage := func(at time.Duration) *admin.Status {
		status := withSpots(full)
		if status.Nodes = slices.DeleteFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.State == "down" }); at < 8*time.Minute {
			status.Healthy = false
			for i := range status.Nodes {
				status.Nodes[i].State = "down"
			}
		}
		return status
	}
	booting := func(at time.Duration) *admin.Status {

		status := withSpots(full[:min(int(at/(20*time.Second)), len(full))])
		status.Nodes = slices.DeleteFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.State == "down" })
		return status
	}
	for name, statusAt := range map[string]func(time.Duration) *admin.Status{"in an outage": outage, "while machines boot": booting} {
		if sizes := sizesAfterARestart(t, 19*time.Minute, nil, statusAt); !slices.Equal(sizes, []int{3}) {
			t.Errorf("%s it asks for %v before --shrink-after has passed", name, sizes)
		}
		if sizes := sizesAfterARestart(t, time.Hour, nil, statusAt); !slices.Equal(sizes, []int{3, 2}) {
			t.Errorf("%s it asks for %v in all", name, sizes)
		}
	}
	night, err := autoscale.ParsePeriod("mon-sun=6")
	if sizes := sizesAfterARestart(t, time.Second, []autoscale.Period{night}, booting); err != nil || !slices.Equal(sizes, []int{2}) {
		t.Errorf("under a schedule for less than the load it asks for %v: %v", sizes, err)
	}
}
