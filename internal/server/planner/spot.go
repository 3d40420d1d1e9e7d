package planner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A spot node only caches. It is not among plan.nodes, so no decision about a shard, a zone or a steady node can depend
// on it, and the loss of all spot nodes changes nothing but their own states.

// forgetSpotAfter takes the place of forgetAfter for a spot node, which is not expected back.
const forgetSpotAfter = time.Minute

var errNoSteadyNode = errors.New("a spot node only caches, so it waits for a node without --spot to join")

func (p *plan) everyNode() []*node { return slices.Concat(p.nodes, p.spots) }

func (n *node) forgetAfter() time.Duration {
	if n.OnlyCaches() {
		return forgetSpotAfter
	}
	return forgetAfter
}

// reviewSpots compares the spot nodes with all nodes. The steady ones have been compared only with each other, since
// any working journal is an outlier among idle ones.
func (p *plan) reviewSpots() {
	if len(p.spots) == 0 {
		return
	}
	all := *p
	all.nodes, all.spots = p.everyNode(), nil
	all.review(p.spots)
	p.changed = all.changed
}

// checkSpot refuses a spot node that the cluster would have to rely on.
func (j *Join) checkSpot(c *config.Config) error {
	if !j.Spot {
		return nil
	}
	if held := Holdings(c)[j.Volume].Segments; held > 0 {
		return fmt.Errorf("%d segments have a copy in this journal folder, so it must not vanish: "+
			"start node %s without --spot, and drain it first", held, j.Name)
	}
	return nil
}
