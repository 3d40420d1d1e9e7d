package admin

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// A joiner that loses large packets is declared down before any probe has judged it, and small messages still reach it.
func TestANodeThatAnswersAndCountsAsDownIsAProblem(t *testing.T) {
	s := &sight{Config: &config.Config{Run: config.Running}}
	for i, zone := range []ident.Zone{"a", "b", "c"} {
		s.Nodes = append(s.Nodes, config.Node{Name: ident.NodeName("n" + zone), Zone: zone, Volume: ident.Volume(1 + i), State: config.Active})
		s.nodes = append(s.nodes, control.Sighting{Answered: true, Reply: control.PollReply{Connected: true}})
	}
	if problems := s.problems(planner.Health{}); len(problems) > 0 {
		t.Fatalf("a sound cluster has the problems %q", problems)
	}
	s.Nodes[2].State = config.Down
	if problems := strings.Join(s.problems(planner.Health{}), "\n"); !strings.Contains(problems, "node nc ") || !strings.Contains(problems, "MTU") {
		t.Errorf("the problems are %q", problems)
	}
}
