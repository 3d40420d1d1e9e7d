package autoscale

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Groups is a Fleet of steady nodes, which it leaves alone, and a group of spot nodes in each zone. Something else names
// the groups' machines, replaces them, and picks those that go. That is safe, since no spot node needs a drain.
type Groups struct {
	Steady int
	Zones  []ident.Zone
	// Set gives a zone's group a size. It must be safe to repeat. No two calls for one zone overlap.
	Set func(ctx context.Context, zone ident.Zone, size int) error
	// JoinTimeout is how long a group may have the wrong size before Set is called again.
	JoinTimeout time.Duration
	Log         *slog.Logger

	groups       map[ident.Zone]*group // It is nil until the first Set.
	healthySince time.Time
}

type group struct {
	size    int        // that Set was last given
	outcome chan error // of a Set that has not been collected, or nil
	failed  bool
	since   time.Time // when Set last ended, or the group was last seen with that size
}

// spotNodes counts those of a zone that are staying.
func spotNodes(status *admin.Status, zone ident.Zone, evenDown bool) (count int) {
	for _, n := range status.Nodes {
		if n.Spot && n.Zone == zone && !n.Leaving && (evenDown || n.State != config.Down.String()) {
			count++
		}
	}
	return count
}

// Inherited implements Fleet. It goes by the largest group, so that one zone's shortage of machines shrinks no other.
// A node that does not answer may well have its machine.
func (g *Groups) Inherited(status *admin.Status) int {
	if g.groups != nil {
		return 0
	}
	largest := 0
	for _, zone := range g.Zones {
		largest = max(largest, spotNodes(status, zone, true))
	}
	return g.Steady + largest*len(g.Zones)
}

// mayTakeCharge reports whether the first Set is due. The sizes that an earlier process has left are unknown, and its machines
// may be booting, so a Set of what is to be seen could end them. That waits until they have had their time to join.
func (g *Groups) mayTakeCharge(status *admin.Status, size int) bool {
	if !status.Healthy || g.healthySince.IsZero() {
		g.healthySince = time.Now()
	}
	inherited := g.Inherited(status)
	return size > inherited || status.Healthy && (size < inherited || time.Since(g.healthySince) >= g.JoinTimeout)
}

// Resize implements Fleet. It waits for no Set, so a slow zone holds up no other, and a later round returns its error.
func (g *Groups) Resize(ctx context.Context, status *admin.Status, size int) (err error) {
	if g.groups == nil {
		if !g.mayTakeCharge(status, size) {
			return nil
		}
		g.groups = map[ident.Zone]*group{}
	}
	wanted := (size - g.Steady) / len(g.Zones)
	for _, zone := range g.Zones {
		gr, has := g.groups[zone], spotNodes(status, zone, false)
		if gr != nil {
			err = errors.Join(err, gr.collect())
		}
		switch {
		case gr == nil:
		case gr.outcome != nil:
			continue
		case gr.size != wanted, gr.failed && time.Since(gr.since) >= failurePause:
		case gr.failed:
			continue
		case has == wanted:
			gr.since = time.Now()
			continue
		case time.Since(gr.since) < g.JoinTimeout:
			continue
		default:
			g.Log.Warn("a group has the wrong number of spot nodes: check its capacity, and that its machines run `shoal node run --spot` in that zone",
				"zone", zone, "nodes", has, "wanted", wanted)
		}
		g.groups[zone] = g.begin(ctx, zone, wanted)
	}
	return err
}

func (g *Groups) begin(ctx context.Context, zone ident.Zone, size int) *group {
	g.Log.Info("running --resize-command", "zone", zone, "size", size)
	outcome := make(chan error, 1)
	go func() {
		defer close(outcome)
		ctx, cancel := context.WithTimeout(ctx, hookTimeout)
		defer cancel()
		if err := g.Set(ctx, zone, size); err != nil {
			outcome <- fmt.Errorf("--resize-command for zone %s: %w", zone, err)
		}
	}()
	return &group{size: size, outcome: outcome}
}

// collect returns the error of a Set that has just ended.
func (gr *group) collect() (err error) {
	select {
	case err = <-gr.outcome:
		gr.outcome, gr.failed, gr.since = nil, err != nil, time.Now()
	default:
	}
	return err
}

// Wait implements Fleet.
func (g *Groups) Wait() {
	for _, gr := range g.groups {
		if gr.outcome != nil {
			<-gr.outcome //nolint:errcheck // The next autoscaler sets every size again.
		}
	}
}
