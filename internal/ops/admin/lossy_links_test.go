package admin

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

func TestOnlyTheNodeWhosePacketsAreSentTwiceIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		lossy func(from, to int) bool
		named bool
	}{
		"to one node":       {func(_, to int) bool { return to == 1 }, true},
		"from one node":     {func(from, _ int) bool { return from == 1 }, true},
		"both ways":         {func(from, to int) bool { return from == 1 || to == 1 }, true},
		"between two nodes": {func(from, to int) bool { return from+to == 1 }, false},
		"everywhere":        {func(_, _ int) bool { return true }, false},
	} {
		s := soundSight()
		for from := range s.Nodes {
			s.Nodes[from].Boot = ident.Boot(1 + from)
			for step := 1; step < len(s.Nodes); step++ {
				to, probes := (from+step)%len(s.Nodes), &s.nodes[from].Reply.Report.Probes
				sample := probe.Sample{Peer: ident.Boot(1 + to), Sent: 200, Resent: 2}
				if c.lossy(from, to) {
					sample.Resent = 20
				}
				probes.Samples = append(probes.Samples, sample)
			}
		}
		problems := s.problems(planner.Health{})
		named := len(problems) == 1 && strings.Contains(problems[0], "10% of the packets between node nb and 2 others")
		if c.named && !named || !c.named && len(problems) > 0 {
			t.Errorf("with losses %s, the problems are %q", name, problems)
		}
	}
}
