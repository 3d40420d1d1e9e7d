package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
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

func TestShardsMoveOnceThoughJoinersAreReadyAtDifferentTimes(t *testing.T) {
	const shards, nodes = 120, 12
	m := newModel(t, shards)
	m.grow(0, 3)
	m.settle(10 * time.Second)
	m.grow(3, nodes)
	began, owners, moves := m.now, m.c, 0
	m.amend = func(report *planner.Report) {
		place := slices.IndexFunc(m.c.Nodes, func(n config.Node) bool { return n.Boot == report.Boot })
		report.Greeting = m.now-began < time.Duration(place/3)*4*time.Second
	}
	for m.now-began < time.Minute {
		m.run(step)
		for i := range m.c.Shards {
			if m.c.Shards[i].Newest().Owner != owners.Shards[i].Newest().Owner {
				moves++
			}
		}
		owners = m.c
	}
	if want := shards * (nodes - 3) / nodes; moves != want {
		t.Errorf("%d shards have moved, where %d had to", moves, want)
	}
}

func TestEachOfHundredsThatLeaveAtOnceLearnsOfIt(t *testing.T) {
	const night = 260
	m := newModel(t, 3)
	m.grow(0, 3)
	m.settle(10 * time.Second)
	for first := 3; first < 2*night; first += night {
		m.grow(first, first+night)
		var leavers []ident.NodeName
		for i := range night {
			leavers = append(leavers, nodeName(first+i))
		}
		if err := m.request(planner.Request{Drain: leavers}); err != nil {
			t.Fatal(err)
		}
		m.run(5 * time.Second)
		untold := slices.DeleteFunc(leavers, func(name ident.NodeName) bool { return slices.Contains(m.c.Left, name) })
		if len(untold) > 0 || len(m.c.Left) >= 2*night {
			t.Fatalf("the configuration names %d nodes that have left, but not %v", len(m.c.Left), untold)
		}
	}
}

func TestAJoinerWaitsForACrowdThatIsStillGettingThrough(t *testing.T) {
	const crowd, eachSecond = 4000, 100
	m := newModel(t, 12)
	m.grow(0, 3)
	m.settle(10 * time.Second)
	m.boot(3, 3, false)
	began, joiner, elder := m.now, m.c.NodeByName(nodeName(3)).Boot, m.c.NodeByName(nodeName(0)).Boot
	for ; m.c.NodeByBoot(joiner).State != config.Active && m.now-began < time.Hour; m.now += step {
		view := m.view()
		for _, report := range view.Alive {
			report.Clients = planner.Clients{Connected: crowd, Hellos: uint32(eachSecond * (m.now - began).Seconds())}
			report.Greeting = report.Clients.Hellos < crowd
		}
		if m.now-began == 3*time.Second { // The zone's other node misses a few polls.
			view.Alive = slices.DeleteFunc(view.Alive, func(r *planner.Report) bool { return r.Boot == elder })
		}
		if next := planner.Plan(m.c, view); next != nil {
			m.publish(next)
		}
	}
	if waited := m.now - began; waited.Truncate(time.Second) != crowd/eachSecond*time.Second {
		t.Errorf("it waited for %v", waited)
	}
}

// A planner of 0.6.0 drops the sizes, so they are taken from the reports and not from the joins.
func TestNodesSizesGoWithTheNextEpochAndMakeNone(t *testing.T) {
	m := newModel(t, 12)
	m.grow(0, 3)
	m.settle(10 * time.Second)
	plan := func() *config.Config {
		view := m.view()
		for _, report := range view.Alive {
			report.Processors = 8
		}
		return planner.Plan(m.c, view)
	}
	if plan() != nil {
		t.Error("the sizes alone made an epoch")
	}
	m.boot(3, 3, false)
	m.now += 2 * time.Second
	if next := plan(); next == nil || slices.ContainsFunc(next.Nodes, func(n config.Node) bool { return n.Processors != 8 }) {
		t.Errorf("the epoch that admits a joiner is %+v", next)
	}
}
