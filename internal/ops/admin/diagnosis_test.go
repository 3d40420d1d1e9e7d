package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

func soundSight() *sight {
	s := &sight{Config: &config.Config{Run: config.Running}}
	for i, zone := range []ident.Zone{"a", "b", "c"} {
		s.Nodes = append(s.Nodes, config.Node{Name: ident.NodeName("n" + zone), Zone: zone, Volume: ident.Volume(1 + i), State: config.Active})
		s.nodes = append(s.nodes, control.Sighting{Answered: true, Reply: control.PollReply{Connected: true}})
	}
	return s
}

func TestFullJournalsAreUnhealthyOnlyWhileTheBucketTakesNothing(t *testing.T) {
	s := soundSight()
	for i := range s.nodes {
		s.nodes[i].Reply.Report.JournalFill = 0.99
	}
	if status := s.status(); !status.Healthy {
		t.Errorf("a burst makes the cluster unhealthy: %q", status.Problems)
	}
	for i := range s.nodes {
		s.nodes[i].Reply.Report.Probes.QuickestPulse = probe.ToMillis(probe.PulseTimeout)
	}
	if status := s.status(); status.Healthy || !strings.Contains(strings.Join(status.Problems, "\n"), "writes wait") {
		t.Errorf("healthy is %v, with the problems %q", status.Healthy, status.Problems)
	}
}

func TestACutFromAHungDiskIsNotBlamedOnTheNetwork(t *testing.T) {
	s := soundSight()
	s.Nodes[0].Boot, s.Nodes[2].CutOff = 7, true
	s.nodes[2].Reply.Report.Unheard = []config.Silence{{Boot: 7}}
	if cause := s.explainCut(2); !strings.Contains(cause, "from na: check the network") {
		t.Errorf("with sound disks the cause is %q", cause)
	}
	timeout := probe.ToMillis(probe.Timeout)
	s.nodes[0].Reply.Report.Probes.Samples = slices.Repeat([]probe.Sample{{Age: timeout, Sync: timeout}}, 3)
	if cause := s.explainCut(2); !strings.Contains(cause, "na, whose disks hang") {
		t.Errorf("with a hung disk the cause is %q", cause)
	}
}

// A joiner that loses large packets is declared down before any probe has judged it, and small messages still reach it.
func TestANodeThatAnswersAndCountsAsDownIsAProblem(t *testing.T) {
	s := soundSight()
	if problems := s.problems(planner.Health{}); len(problems) > 0 {
		t.Fatalf("a sound cluster has the problems %q", problems)
	}
	s.Nodes[2].State = config.Down
	if problems := strings.Join(s.problems(planner.Health{}), "\n"); !strings.Contains(problems, "node nc ") || !strings.Contains(problems, "MTU") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestALateSnapshotIsAProblem(t *testing.T) {
	s := soundSight()
	for age, want := range map[time.Duration]bool{0: false, 3 * time.Minute: false, time.Hour: true} {
		s.Snapshots.Schedule = []config.Series{{Every: time.Minute, Keep: 3, Last: time.Now().Add(-age).UnixNano()}}
		if problems := s.status().Problems; strings.Contains(strings.Join(problems, "\n"), "every 1m0s is ") != want {
			t.Errorf("with a snapshot that is %v old, the problems are %q", age, problems)
		}
	}
}
