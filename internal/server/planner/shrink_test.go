package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// night is a busy cluster that has grown from 3 nodes to 12, and has just been told to shrink back.
type night struct {
	*model
	day *config.Config
	// say changes what a node reports.
	say func(number int, r *planner.Report)
}

func newNight(t *testing.T) *night {
	n := &night{model: settledModel(t, 3, 192), say: func(int, *planner.Report) {}}
	n.day = n.c
	n.grow(3, 12)
	n.settle(time.Minute)
	n.c.Level, n.c.Offered = level.Current, level.Current
	n.amend = func(r *planner.Report) {
		r.Load = 1000
		for i := range n.day.Shards {
			if n.day.Shards[i].Newest().Owner == r.Boot {
				r.Shrink.Former = append(r.Shrink.Former, ident.Shard(i))
			}
		}
		n.say(slices.IndexFunc(n.c.Nodes, func(node config.Node) bool { return node.Boot == r.Boot }), r)
	}
	var leavers []ident.NodeName
	for i := 3; i < 12; i++ {
		leavers = append(leavers, nodeName(i))
	}
	if err := n.request(planner.Request{Drain: leavers, ForGood: true}); err != nil {
		t.Fatal(err)
	}
	return n
}

// owns counts the shards of the first nodes.
func (n *night) owns(nodes int) (shards int) {
	for _, node := range n.c.Nodes[:nodes] {
		shards += planner.Holdings(n.c)[node.Volume].Shards
	}
	return shards
}

func (n *night) expect(stage config.ShrinkStage, shards, nodes int) {
	n.Helper()
	if n.c.Shrink.Stage != stage || n.owns(3) != shards || len(n.c.Nodes) != nodes {
		n.Fatalf("the stage is %q, the day nodes own %d shards, and there are %d nodes", n.c.Shrink.Stage, n.owns(3), len(n.c.Nodes))
	}
}

func TestABusyClusterShrinksInStagesAndItsShardsGoHome(t *testing.T) {
	n := newNight(t)
	n.say = func(number int, r *planner.Report) { r.Shrink.ShardsToCopy = uint32(1 - min(number, 1)) }
	n.run(10 * time.Second)
	n.expect(config.Preparing, 48, 12)
	n.say = func(number int, r *planner.Report) { r.CachePushed = number != 11 }
	n.run(10 * time.Second)
	n.expect(config.Preparing, 48, 12)

	n.say = func(int, *planner.Report) {}
	n.run(time.Second / 2)
	n.expect(config.Moving, 48+3*32, 12)
	for waited := time.Duration(0); waited < 20*time.Second && len(n.c.Nodes) == 12; waited += time.Second / 2 {
		n.run(time.Second / 2)
	}
	n.expect(config.Lending, 192, 9)
	n.settle(5 * time.Second)
	n.expect(config.NoShrink, 192, 3)
	if moved := movedShards(n.day, n.c); moved > 0 {
		t.Errorf("%d shards are not back with their day owners", moved)
	}
}

func TestNoNodeCanHoldAShrinkUpForGood(t *testing.T) {
	n := newNight(t)
	n.say = func(_ int, r *planner.Report) {
		r.Shrink = planner.ShrinkReport{ShardsToCopy: 1, Congested: true}
	}
	n.settle(3 * time.Minute)
}

func TestADeadlineOrAFaultOrAnIdleClusterSkipsTheStages(t *testing.T) {
	for name, strike := range map[string]func(*night){
		"a leaver quits":    func(n *night) { n.say = func(number int, r *planner.Report) { r.Quitting = number == 11 } },
		"a leaver dies":     func(n *night) { n.silence(n.c.Nodes[11].Boot) },
		"a leaver restarts": func(n *night) { n.boot(11, 3, false) },
		"a day node dies":   func(n *night) { n.silence(n.c.Nodes[0].Boot) },
		"nobody works":      func(n *night) { n.say = func(_ int, r *planner.Report) { r.Load = 0 } },
	} {
		for after, stage := range map[time.Duration]config.ShrinkStage{0: config.Preparing, time.Second / 2: config.Moving} {
			if name == "nobody works" && after > 0 {
				continue
			}
			n := newNight(t)
			if n.run(after); n.c.Shrink.Stage != stage {
				t.Fatalf("after %v the stage is %q", after, n.c.Shrink.Stage)
			}
			strike(n)
			if n.run(3 * time.Second); n.c.Shrink.Stage != config.NoShrink || n.owns(3) != 192 {
				t.Errorf("%s after %v: the stage is %q, and the day nodes own %d shards", name, after, n.c.Shrink.Stage, n.owns(3))
			}
		}
	}
}

func TestABusyClusterGrowsInWavesUnlessItIsOverloaded(t *testing.T) {
	for name, test := range map[string]struct {
		load        uint32
		late, waves bool
	}{"busy": {load: 1000, waves: true}, "overloaded": {load: 1000, late: true}, "idle": {}} {
		m := settledModel(t, 3, 288)
		m.amend = func(r *planner.Report) { r.Load, r.Shrink.Congested = test.load, test.late }
		m.handoffs = 0
		m.grow(3, 12)
		if m.run(10 * time.Second); m.handoffs < 216 != test.waves {
			t.Errorf("%s: %d shards have moved", name, m.handoffs)
		}
		m.settle(10 * time.Second)
	}
}
