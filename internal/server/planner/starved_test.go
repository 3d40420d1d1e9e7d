package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// The planner is the senior, so it used to win every such tie, even when its own machine was the one that was starved.
func TestTheSlowerEndOfASilentLinkLosesItsPlace(t *testing.T) {
	for _, ends := range [][2]int{{0, 4}, {4, 0}} {
		for _, slow := range []probe.Sample{{Echo: 500}, {Late: 200, Sync: 400}} {
			m := newProbedModel(t, 6)
			m.run(probe.Window)
			starved, sound := *m.node(ends[0]), *m.node(ends[1])
			m.slow = map[ident.NodeName]probe.Sample{starved.Name: slow}
			m.run(4 * time.Second)
			m.amend = func(report *planner.Report) {
				if m.addProbes(report); report.Boot == starved.Boot {
					report.Unheard = []config.Silence{{Boot: sound.Boot, For: 2 * time.Second}}
				}
			}
			if m.run(time.Second); m.node(ends[0]).State != config.Down || m.node(ends[1]).State != config.Active {
				t.Errorf("with probes of %+v the starved node is %+v, and the sound one %+v", slow, m.node(ends[0]), m.node(ends[1]))
			}
		}
	}
}

func TestANodeWhoseLinkSinksToATrickleIsRelievedInTime(t *testing.T) {
	knownbug.Open(t, "V224", "is still in service")
	m := newProbedModel(t, 6)
	m.run(probe.Window)
	m.slow = map[ident.NodeName]probe.Sample{m.node(0).Name: {Echo: 500}}
	if m.run(waits.Limit - waits.Epoch - waits.News); m.node(0).InService() {
		t.Error("it is still in service")
	}
}
