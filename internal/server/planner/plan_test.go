package planner_test

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func settledModel(t failer, nodes, shards int) *model {
	m := newModel(t, shards)
	m.grow(0, nodes)
	m.settle(5 * time.Second)
	m.handoffs, m.takeovers = 0, 0
	return m
}

// Whatever happens, each epoch is sound; and once faults stop, the cluster settles and the planner rests.
func TestAnyHistorySettles(t *testing.T) {
	if seed := flag.Lookup("rapid.seed"); seed.Value.String() == "0" {
		_ = seed.Value.Set("1")
	}
	rapid.Check(t, func(t *rapid.T) {
		const most = 10
		zones := rapid.IntRange(2, 4).Draw(t, "zones")
		m := newModel(t, rapid.IntRange(1, 24).Draw(t, "shards"))
		for i := range rapid.IntRange(0, most).Draw(t, "nodes") {
			m.boot(i, zones, false)
		}
		index := func(t *rapid.T) int { return rapid.IntRange(0, most-1).Draw(t, "node") }
		named := func(t *rapid.T) *config.Node {
			n := m.c.NodeByName(nodeName(index(t)))
			if n == nil {
				return &config.Node{Name: "nobody"}
			}
			return n
		}
		t.Repeat(map[string]func(*rapid.T){
			"boot":    func(t *rapid.T) { m.boot(index(t), zones, rapid.Bool().Draw(t, "empty")) },
			"silence": func(t *rapid.T) { m.silence(named(t).Boot) },
			"wake":    func(t *rapid.T) { delete(m.silentSince, named(t).Boot) },
			"drain":   func(t *rapid.T) { _ = m.request(planner.Request{Drain: []ident.NodeName{named(t).Name}}) },
			"undrain": func(t *rapid.T) { _ = m.request(planner.Request{Undrain: []ident.NodeName{named(t).Name}}) },
			"bucket":  func(t *rapid.T) { m.flushing = rapid.Bool().Draw(t, "flushing") },
			"lose": func(t *rapid.T) {
				draft := m.c.Draft()
				if _, err := planner.DeclareLost(draft, named(t).Name); err == nil {
					m.publish(draft)
				}
			},
			"fail": func(t *rapid.T) {
				shard := rapid.IntRange(0, len(m.c.Shards)-1).Draw(t, "shard")
				if newest := m.c.Shards[shard].Newest(); newest != nil {
					m.failed[config.SegmentID{Shard: ident.Shard(shard), Epoch: newest.Epoch}] = true
				}
			},
			"": func(t *rapid.T) { m.run(step * time.Duration(rapid.IntRange(0, 12).Draw(t, "steps"))) },
		})
		m.boot(most, zones, false) // two zones, whatever has been lost
		m.boot(most+1, zones, false)
		if rapid.Bool().Draw(t, "awaited nodes return") {
			m.wakeAwaited()
		}
		m.salvage()
		m.settle(45 * time.Second)
	})
}

func TestJudgeSeesAHandoffThatSkipsASegment(t *testing.T) {
	m := settledModel(t, 3, 1)
	volumes := []ident.Volume{1, 2, 3}
	pending := m.c.Draft()
	if err := pending.DeclareTakeover(0, 2, volumes); err != nil {
		t.Fatal(err)
	}
	defer config.RuleHandoffFollowsServing.Omit()()
	skipping := pending.Draft()
	if err := skipping.DeclareHandoff(0, 3, volumes); err != nil || m.judge(pending, skipping) == "" {
		t.Errorf("not seen: %v", err)
	}
}

func replicaCounts(c *config.Config) (least, most int) {
	counts := map[ident.Volume]int{}
	for i := range c.Shards {
		for _, r := range c.Shards[i].Newest().Replicas {
			counts[r.Volume]++
		}
	}
	least = len(c.Shards)
	for _, n := range c.Nodes {
		least, most = min(least, counts[n.Volume]), max(most, counts[n.Volume])
	}
	return least, most
}

func movedShards(before, after *config.Config) (moved int) {
	for i := range after.Shards {
		if before.Shards[i].Newest().Owner != after.Shards[i].Newest().Owner {
			moved++
		}
	}
	return moved
}

func TestGrowingMovesOnlyWhatMustMove(t *testing.T) {
	for _, nodes := range []int{7, 12, 60} {
		m := settledModel(t, 6, 240)
		before := m.c
		m.grow(6, nodes)
		m.settle(10 * time.Second)
		least, most := replicaCounts(m.c)
		must := (nodes - 6) * (240 / nodes)
		t.Logf("6 -> %d: %d handoffs where %d shards must move; %d to %d replicas a node", nodes, m.handoffs, must, least, most)
		if moved := movedShards(before, m.c); m.takeovers > 0 || moved != must {
			t.Errorf("6 -> %d: %d takeovers, %d shards moved", nodes, m.takeovers, moved)
		}
		// Uneven zones take further handoffs, to the same owners, that even out the replicas of the larger zone.
		if nodes%3 == 0 && (m.handoffs != must || most > least+2) || m.handoffs > 2*must {
			t.Errorf("6 -> %d: too many handoffs, or uneven replicas", nodes)
		}
	}
}

func TestTakeoverPrefersReplicasAndNeedsNoSecondMove(t *testing.T) {
	m := settledModel(t, 12, 120)
	before, victim := m.c, m.c.Nodes[4]
	m.silence(victim.Boot)
	m.settle(10 * time.Second)
	// Each survivor has room for one more shard, so each that holds a replica should get one that it holds.
	holders, served := map[ident.Volume]bool{}, map[ident.Volume]bool{}
	for i := range m.c.Shards {
		if was := before.Shards[i].Newest(); was.Owner == victim.Boot {
			for _, r := range was.Replicas[1:] {
				holders[r.Volume] = true
			}
			if owner := m.c.NodeByBoot(m.c.Shards[i].Newest().Owner); was.Replica(owner.Volume) != nil {
				served[owner.Volume] = true
			}
		}
	}
	if moved := movedShards(before, m.c); m.takeovers != 10 || moved != 10 || len(served) != len(holders) {
		t.Errorf("%d takeovers, %d shards moved, %d of %d holders used", m.takeovers, moved, len(served), len(holders))
	}
}

func TestPlannerRestsWithOneZone(t *testing.T) {
	m := settledModel(t, 3, 6)
	m.silence(m.c.Nodes[0].Boot)
	m.silence(m.c.Nodes[1].Boot)
	if epochs := m.run(time.Minute); epochs > 0 {
		t.Errorf("%d epochs", epochs)
	}
}

func TestFailingTakeoversBackOff(t *testing.T) {
	m := settledModel(t, 3, 1)
	for range 2400 {
		m.failed[config.SegmentID{Epoch: m.c.Shards[0].Newest().Epoch}] = true
		m.run(step)
	}
	if m.takeovers < 5 || m.takeovers > 20 {
		t.Errorf("%d takeovers in ten minutes", m.takeovers)
	}
}

func TestDrainCopiesWhatTheBucketLeaves(t *testing.T) {
	m := settledModel(t, 9, 18)
	m.flushing = false
	if err := m.request(planner.Request{Drain: []ident.NodeName{"n3", "n4", "n5", "n6", "n7", "n8"}}); err != nil {
		t.Fatal(err)
	}
	if m.run(2 * time.Second); len(m.c.Nodes) != 9 {
		t.Fatal("a node left before its segments were copied")
	}
	m.settle(10 * time.Second)
	if closed := slices.IndexFunc(m.c.Shards, func(s config.Shard) bool { return s.Segments[0].Closed }); closed < 0 {
		t.Error("no closed segment was kept")
	}
}

func TestUnevenLoadIsSpreadOnce(t *testing.T) {
	m := settledModel(t, 3, 12)
	m.loads = map[ident.Shard]uint32{}
	for i := range m.c.Shards {
		if m.c.Shards[i].Newest().Owner == m.c.Nodes[0].Boot {
			m.loads[ident.Shard(i)] = 10000
		}
	}
	m.settle(time.Minute)
	loads := map[ident.Boot]uint32{}
	for shard, load := range m.loads {
		loads[m.c.Shards[shard].Newest().Owner] += load
	}
	if loads[m.c.Nodes[0].Boot] > 20000 || m.handoffs > 4 {
		t.Errorf("%d handoffs gave %v", m.handoffs, loads)
	}

	m.loads, m.handoffs = map[ident.Shard]uint32{0: 90000}, 0
	if m.settle(time.Minute); m.handoffs > 0 {
		t.Error("a lone hot shard was passed around")
	}
}

func TestLateJoinOfADeadProcessIsRefused(t *testing.T) {
	m := settledModel(t, 3, 3)
	n := m.c.Nodes[0]
	late := planner.Join{Name: n.Name, Zone: n.Zone, Addr: n.Addr, Volume: n.Volume, Boot: 99, Seen: m.c.Epoch, CacheID: 5, Knows: n.Knows}
	m.boot(0, 3, false)
	if err := m.request(planner.Request{Join: &late}); !errors.Is(err, planner.ErrOutdated) {
		t.Error(err)
	}
}

func TestLostVolumeNeverRejoins(t *testing.T) {
	m := settledModel(t, 3, 3)
	n, draft := m.c.Nodes[0], m.c.Draft()
	if _, err := planner.DeclareLost(draft, n.Name); err != nil {
		t.Fatal(err)
	}
	join := planner.Join{Name: n.Name, Zone: n.Zone, Addr: n.Addr, Volume: n.Volume, Boot: 99, Seen: draft.Epoch, CacheID: 5, Knows: n.Knows}
	if join.Check(draft) == nil {
		t.Error("it may rejoin")
	}
	defer planner.RuleLostNeverRejoins.Omit()()
	if err := join.Check(draft); err != nil {
		t.Errorf("it was refused for another reason: %v", err)
	}
}

// Whoever has waited for a healthy, balanced cluster must not then see it lack copies because of the same moves.
func TestBalancedWaitsUntilMovesAreRecorded(t *testing.T) {
	m := settledModel(t, 3, 16)
	m.flushing = false
	m.grow(3, 5)
	settled := false
	for range 20 * time.Second / step {
		m.run(step)
		health := m.health()
		good := health.Balanced && health.UnderReplicated == 0
		if settled && !good {
			t.Fatalf("the cluster had settled, and is now %+v", health)
		}
		settled = good
	}
	if !settled {
		t.Errorf("it never settled: %+v", m.health())
	}
}
