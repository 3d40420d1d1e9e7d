package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/server/probe"
)

// A node is named if its quickest pulse takes slowRouteFloor, and slowRouteFactor times the typical node's slowest. That is too
// little for the planner to move shards, since the node's own flushes may be the cause.
const (
	slowRouteFloor  = 250 * time.Millisecond
	slowRouteFactor = 2
)

// slowRoutes names the nodes in service whose requests to the bucket are all slower than the others'.
func (s *sight) slowRoutes() (problems []string) {
	var slowest []probe.Millis
	for _, n := range s.nodes {
		if n.Answered && n.Reply.Report.Probes.Storing {
			slowest = append(slowest, n.Reply.Report.Probes.SlowestPulse)
		}
	}
	if len(slowest) == 0 {
		return nil
	}
	slices.Sort(slowest)
	typical := slowest[(len(slowest)-1)/2].Duration()
	for i, n := range s.Nodes {
		quickest := s.nodes[i].Reply.Report.Probes.QuickestPulse.Duration()
		if s.nodes[i].Answered && n.InService() && quickest >= max(slowRouteFloor, slowRouteFactor*typical) && quickest < probe.PulseTimeout {
			problems = append(problems, fmt.Sprintf("node %s needs at least %v for a small request to the bucket, and most nodes at most %v: "+
				"unless its link is full, check its route to the store, or drain it", n.Name, quickest, typical))
		}
	}
	return problems
}
