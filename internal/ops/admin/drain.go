package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// DrainProgress is what the draining nodes still have.
type DrainProgress struct {
	Nodes    int // that are not yet safe to terminate
	Shards   int // that they own
	Segments int // with a replica on their volumes
	// Stage says in plain words what a prepared shrink is doing, if this is one.
	Stage string
	// Waiting says in plain words what holds the drain up, if anything does.
	Waiting string
}

// Drain empties the nodes, and returns nil only when the configuration has neither their names nor their volumes, so that
// their machines are safe to terminate until Undrain. Name all that are to leave in one call, and no shard moves twice. It refuses a step
// that would leave one zone. If ctx ends the drain goes on, until Undrain. progress may be nil.
func (c *Cluster) Drain(ctx context.Context, progress func(DrainProgress), names ...ident.NodeName) error {
	return c.drain(ctx, progress, &planner.Request{Drain: names, ForGood: true})
}

// Park is Drain for an autoscaler, whose Expect may ask the names back.
func (c *Cluster) Park(ctx context.Context, names ...ident.NodeName) error {
	return c.drain(ctx, nil, &planner.Request{Drain: names, ForGood: true, Park: true})
}

func (c *Cluster) drain(ctx context.Context, progress func(DrainProgress), request *planner.Request) error {
	names := request.Drain
	var now DrainProgress
	show := func(waiting string) {
		if now.Waiting = waiting; progress != nil {
			progress(now)
		}
	}
	asked := false
	return c.watch(ctx, show, func(s *sight) (bool, error) {
		if !asked {
			err := c.ask(ctx, request)
			asked = err == nil
			return false, err
		}
		if i := slices.IndexFunc(names, func(name ident.NodeName) bool { return !slices.Contains(s.Barred, name) }); i >= 0 {
			return true, fmt.Errorf("the drain of node %s was undone: it is not safe to terminate", names[i])
		}
		now = DrainProgress{Stage: s.shrinkStage()}
		holdings := planner.Holdings(s.Config)
		for _, n := range s.Nodes {
			// Whoever terminates a machine goes by its name, so each volume that has had one of the names counts.
			if !slices.Contains(names, n.Name) && !slices.Contains(names, n.Former) {
				continue
			}
			now.Nodes++
			now.Shards += holdings[n.Volume].Shards
			now.Segments += holdings[n.Volume].Segments
		}
		show(s.obstacle())
		return now.Nodes == 0, nil
	})
}

// shrinkStage describes the stage of a config.Shrink, or returns "".
func (s *sight) shrinkStage() string {
	var toCopy, pushing int
	for _, report := range s.view().Alive {
		n := s.NodeByBoot(report.Boot)
		switch {
		case n == nil:
		case !n.Departing():
			toCopy += int(report.Shrink.ShardsToCopy)
		case !report.CachePushed:
			pushing++
		}
	}
	switch s.Shrink.Stage {
	case config.Preparing:
		return fmt.Sprintf("preparing, with the metadata of %d shards and the hot chunks of %d nodes to copy", toCopy, pushing)
	case config.Moving:
		return "moving shards"
	case config.Lending:
		return "letting the leaving nodes go, a few at a time"
	default:
		return ""
	}
}

// Undrain reverses a drain that has not finished, and lets the nodes of one that has join again.
func (c *Cluster) Undrain(ctx context.Context, names ...ident.NodeName) error {
	return c.ask(ctx, &planner.Request{Undrain: names})
}

// Claim must succeed before a program terminates drained nodes' machines. Expect then refuses the names until Release.
func (c *Cluster) Claim(ctx context.Context, by string, names ...ident.NodeName) error {
	return c.ask(ctx, &planner.Request{Claim: names, Claimant: by})
}

// Release says that nothing which the claimant has begun can still take the nodes' machines.
func (c *Cluster) Release(ctx context.Context, by string, names ...ident.NodeName) error {
	return c.ask(ctx, &planner.Request{Release: names, Claimant: by})
}
