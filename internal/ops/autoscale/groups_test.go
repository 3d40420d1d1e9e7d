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
)

// withSpots returns a status with a steady node and a dead spot node in each zone, and a living spot node for each letter.
func withSpots(zones string) *admin.Status {
	var status admin.Status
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
		if size := groups.Size(withSpots("aab")); size != 9 {
			t.Errorf("with two nodes in the largest group, the size is %d", size)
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
