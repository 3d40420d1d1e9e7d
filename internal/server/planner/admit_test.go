package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func TestJoinerWaitsForClientsToConnect(t *testing.T) {
	for name, test := range map[string]struct {
		nodes, zones       int // before it joins, each node has a zone; with more zones than that, so has the joiner
		greetsFor, waitsTo time.Duration
	}{
		"no clients":           {3, 3, 0, time.Second},
		"a wave":               {3, 3, 5 * time.Second, 5 * time.Second},
		"a wave without end":   {3, 3, time.Hour, 15 * time.Second},
		"its zone has no node": {2, 3, time.Hour, 0},
		"its zone is a fourth": {3, 4, time.Hour, 0},
	} {
		m := newModel(t, 12)
		m.grow(0, test.nodes)
		m.settle(10 * time.Second)
		m.boot(test.nodes, test.zones, false)
		var waited time.Duration
		for ; waited < time.Minute; waited, m.now = waited+step, m.now+step {
			view := m.view()
			for _, report := range view.Alive {
				report.Greeting = waited < test.greetsFor
			}
			if next := planner.Plan(m.c, view); next != nil {
				m.publish(next)
			}
			joiner := m.c.NodeByName(nodeName(test.nodes))
			if joiner.State == config.Active {
				break
			}
			if has := planner.Holdings(m.c)[joiner.Volume]; has.Shards+has.Segments > 0 {
				t.Fatalf("%s: a node that is still joining has %+v", name, has)
			}
		}
		if waited != test.waitsTo {
			t.Errorf("%s: the node waited %v, not %v", name, waited, test.waitsTo)
		}
	}
}
