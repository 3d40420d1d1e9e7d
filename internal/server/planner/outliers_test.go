package planner_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// probedModel is a model whose nodes report probes.
type probedModel struct {
	*model
	random *rand.Rand
	// slow has what each part of a node's probes takes. Echo goes for both directions.
	slow    map[ident.NodeName]probe.Sample
	work    map[ident.NodeName]uint32
	samples map[ident.Boot][]probe.Sample
	// distance is added to each echo between zones.
	distance probe.Millis
}

func newProbedModel(t *testing.T, nodes int) *probedModel {
	m := &probedModel{
		model: settledModel(t, nodes, 2*nodes), random: ident.SeededRandom(1),
		slow: map[ident.NodeName]probe.Sample{}, work: map[ident.NodeName]uint32{}, samples: map[ident.Boot][]probe.Sample{},
	}
	m.amend = m.addProbes
	return m
}

func (m *probedModel) addProbes(report *planner.Report) {
	self, peer := m.c.NodeByBoot(report.Boot), m.c.Nodes[m.random.IntN(len(m.c.Nodes))]
	sample := m.slow[self.Name]
	if sample.Sync++; peer.Boot != self.Boot {
		sample.Peer, sample.Echo = peer.Boot, 1+max(sample.Echo, m.slow[peer.Name].Echo)
		if peer.Zone != self.Zone {
			sample.Echo += m.distance
		}
	}
	samples := slices.Insert(m.samples[self.Boot], 0, sample)
	samples = samples[:min(len(samples), int(probe.Window/step))]
	for i := range samples {
		samples[i].Age = probe.Millis(i * int(step/time.Millisecond))
	}
	m.samples[self.Boot], report.Probes.Samples, report.Work = samples, samples, m.work[self.Name]
	if len(samples) < 5 {
		report.Probes.Unproven = config.SlowProcess
	}
}

func (m *probedModel) node(i int) *config.Node { return m.c.NodeByName(nodeName(i)) }

func (m *probedModel) holding(i int) planner.Holding { return planner.Holdings(m.c)[m.node(i).Volume] }

func (m *probedModel) faulty() (names []ident.NodeName) {
	for _, n := range m.c.Nodes {
		if n.Fault != config.Sound {
			names = append(names, n.Name)
		}
	}
	return names
}

// until returns how long it takes for a condition to hold, or a little over the limit.
func (m *probedModel) until(limit time.Duration, holds func() bool) time.Duration {
	began := m.now
	for !holds() && m.now-began <= limit {
		m.run(step)
	}
	return m.now - began
}

func TestAnOutlierIsRelievedByHandoff(t *testing.T) {
	for name, test := range map[string]struct {
		sample probe.Sample
		fault  config.Fault
		within time.Duration
	}{
		"stalls":       {probe.Sample{Late: 400, Echo: 400}, config.SlowProcess, 15 * time.Second},
		"slow journal": {probe.Sample{Sync: 60}, config.SlowJournal, 15 * time.Second},
		"hung journal": {probe.Sample{Sync: 999}, config.SlowJournal, 4 * time.Second},
		"hung cache":   {probe.Sample{Cache: 1000}, config.SlowCache, 4 * time.Second},
		"slow link":    {probe.Sample{Echo: 60}, config.SlowNetwork, 15 * time.Second},
		"lost packets": {probe.Sample{Echo: 999}, config.SlowNetwork, 5 * time.Second},
	} {
		for _, nodes := range []int{6, 30} {
			m := newProbedModel(t, nodes)
			m.run(probe.Window)
			m.slow["n4"], m.takeovers = test.sample, 0
			if took := m.until(test.within, func() bool { return m.holding(4).Shards == 0 }); took > test.within {
				t.Errorf("%s, of %d: it still has %+v after %v", name, nodes, m.holding(4), took)
			}
			m.run(40 * time.Second)
			if m.node(4).Fault != test.fault || len(m.faulty()) != 1 || m.holding(4) != (planner.Holding{}) || m.takeovers > 0 || !m.health().Balanced {
				t.Errorf("%s, of %d: %v are faulty, after %d takeovers; %+v has %+v", name, nodes, m.faulty(), m.takeovers, m.node(4), m.holding(4))
			}
		}
	}
}

func TestShardsAreNotHerdedOntoTheFewNodesThatCanStore(t *testing.T) {
	m := newProbedModel(t, 9)
	m.run(probe.Window)
	m.amend = func(report *planner.Report) {
		m.addProbes(report)
		report.Probes.Storing = report.Boot == m.node(0).Boot || report.Boot == m.node(1).Boot
		report.Probes.Barred = !report.Probes.Storing
	}
	if m.run(time.Minute); len(m.faulty()) != 3 || m.holding(0).Shards > 4 {
		t.Errorf("%v are faulty, and a sound node has %+v", m.faulty(), m.holding(0))
	}
}

func TestWithoutReliefAnOutlierKeepsItsShards(t *testing.T) {
	defer planner.RuleRelief.Omit()()
	m := newProbedModel(t, 6)
	m.slow["n4"] = probe.Sample{Sync: 999}
	if m.run(time.Minute); m.holding(4).Shards == 0 {
		t.Error("something else has relieved it")
	}
}

func TestNoSoundNodeIsRelieved(t *testing.T) {
	for name, harm := range map[string]func(*probedModel){
		"all are slow": func(m *probedModel) {
			for i := range 6 {
				m.slow[nodeName(i)] = probe.Sample{Late: probe.Millis(30 + 10*i), Sync: probe.Millis(200 + 100*i), Echo: 100}
			}
		},
		"one is slow because it is busy": func(m *probedModel) {
			m.slow["n4"], m.work["n4"] = probe.Sample{Sync: 200, Echo: 100}, 20000
		},
		"one has a hiccup": func(m *probedModel) {
			m.slow["n4"] = probe.Sample{Sync: 999, Echo: 999}
			m.run(2 * time.Second)
			clear(m.slow)
		},
	} {
		m := newProbedModel(t, 6)
		m.run(probe.Window)
		before := m.c.Epoch
		harm(m)
		if m.run(time.Minute); m.c.Epoch != before {
			t.Errorf("%s: there were %d epochs, and %v are faulty", name, m.c.Epoch-before, m.faulty())
		}
	}
}

// Most nodes then have most of their peers in their own zone.
func TestNoNodeIsBlamedForTheDistanceToTheLargerOfTwoZones(t *testing.T) {
	m := newProbedModel(t, 12)
	m.distance = 20
	m.run(probe.Window)
	for _, i := range []int{1, 4, 7, 10, 6, 9} { // all of zone b, and half of a
		m.silence(m.node(i).Boot)
	}
	if m.run(time.Minute); len(m.faulty()) > 0 {
		t.Fatalf("%v are faulty", m.faulty())
	}
	m.slow["n3"] = probe.Sample{Echo: 400}
	if m.run(20 * time.Second); !slices.Equal(m.faulty(), []ident.NodeName{"n3"}) {
		t.Errorf("the link of n3 is slow, and %v are faulty", m.faulty())
	}
}

// A worker compares a node with two others, which may both be in its own zone.
func TestNoNodeIsBlamedForItsDistanceFromTheWorkers(t *testing.T) {
	m := newProbedModel(t, 7)
	m.distance = 60
	m.run(probe.Window)
	m.silence(m.node(2).Boot) // all of zone c
	m.silence(m.node(5).Boot)
	m.amend = func(report *planner.Report) {
		m.addProbes(report)
		for i := range 18 { // of three workers in zone a
			timing := probe.Timing{Age: probe.Millis(i * 800), Of: report.Boot, Client: uint32(i % 3)}
			if m.c.NodeByBoot(report.Boot).Zone == "b" && i/3%2 == 0 {
				timing.Echo = m.distance
			}
			report.Probes.Timings = append(report.Probes.Timings, timing)
		}
	}
	if m.run(time.Minute); len(m.faulty()) > 0 {
		t.Errorf("%v are faulty", m.faulty())
	}
}

func TestANodeIsNotBlamedForTheCrowdThatQueuesThere(t *testing.T) {
	for _, c := range []struct {
		queued, blamed     bool
		byWorkers, byNodes probe.Millis
	}{
		{queued: false, blamed: true, byWorkers: 900},
		{queued: false, blamed: true, byNodes: 100},
		{queued: true, blamed: false, byWorkers: 900, byNodes: 100},
		{queued: true, blamed: true, byNodes: 400},
	} {
		m := newProbedModel(t, 6)
		m.run(probe.Window)
		m.slow["n3"] = probe.Sample{Echo: c.byNodes}
		m.amend = func(report *planner.Report) {
			if m.addProbes(report); report.Boot != m.node(3).Boot {
				return
			}
			report.Clients.Queued = c.queued
			for i := range 18 {
				report.Probes.Timings = append(report.Probes.Timings, probe.Timing{Age: probe.Millis(i * 800), Echo: c.byWorkers, Of: report.Boot, Client: uint32(i % 3)})
			}
		}
		if m.run(time.Minute); slices.Contains(m.faulty(), "n3") != c.blamed {
			t.Errorf("with %+v, %v are faulty", c, m.faulty())
		}
	}
}

func TestExclusionGrowsAndIsForgiven(t *testing.T) {
	m := newProbedModel(t, 6)
	relapse := func() time.Duration {
		m.slow["n4"] = probe.Sample{Sync: 999}
		m.until(time.Minute, func() bool { return m.node(4).State == config.Joining })
		clear(m.slow)
		return m.until(time.Hour, func() bool { return m.node(4).State == config.Active })
	}
	for _, want := range []time.Duration{20 * time.Second, 40 * time.Second, 80 * time.Second} {
		if out := relapse(); out != want {
			t.Errorf("it was kept out for %v, not %v", out, want)
		}
	}
	m.run(5 * time.Minute)
	if out := relapse(); out != 20*time.Second {
		t.Errorf("after five good minutes it was kept out for %v", out)
	}
}

func TestARestartEndsAnExclusion(t *testing.T) {
	m := newProbedModel(t, 6)
	for range 5 {
		m.until(time.Hour, func() bool { return m.node(4).State == config.Active })
		m.slow["n4"] = probe.Sample{Sync: 999}
		m.until(time.Minute, func() bool { return m.node(4).State == config.Joining })
		clear(m.slow)
	}
	if out := planner.Exclusion(m.node(4).Strikes); out < 5*time.Minute {
		t.Fatalf("five faults keep it out for only %v", out)
	}
	m.boot(4, 3, false)
	if m.run(10 * time.Second); !m.node(4).InService() || m.node(4).Strikes > 0 {
		t.Fatalf("after a restart it is %+v", m.node(4))
	}
	m.settle(20 * time.Second)
}

func TestReliefLeavesThreeZonesAndTwoThirdsOfTheNodes(t *testing.T) {
	m := newProbedModel(t, 9)
	for _, i := range []int{1, 4, 7} { // all of zone b
		m.slow[nodeName(i)] = probe.Sample{Sync: 100}
	}
	m.run(30 * time.Second)
	m.slow["n0"] = probe.Sample{Sync: 100}
	m.run(time.Minute)
	if faulty := m.faulty(); !slices.Equal(faulty, []ident.NodeName{"n1", "n4", "n7"}) {
		t.Errorf("%v are relieved", faulty)
	}
	if health := m.health(); health.UnderReplicated > 0 || !health.Balanced || m.holding(4).Shards > 0 {
		t.Errorf("%+v, and n4 has %+v", health, m.holding(4))
	}
}

func TestARelievedZoneGetsItsCopyOfWhatItMissedDuringACut(t *testing.T) {
	m := newProbedModel(t, 6)
	m.slow["n1"], m.slow["n4"] = probe.Sample{Sync: 100}, probe.Sample{Sync: 100} // all of zone b
	m.run(30 * time.Second)
	m.flushing = false
	m.silence(m.node(1).Boot)
	m.silence(m.node(4).Boot)
	m.run(10 * time.Second)
	clear(m.silentSince)
	m.run(time.Minute)
	if faulty := m.faulty(); !slices.Equal(faulty, []ident.NodeName{"n1", "n4"}) {
		t.Fatalf("%v are relieved", faulty)
	}
	if health := m.health(); health.UnderReplicated > 0 {
		t.Errorf("%+v", health)
	}
	if epochs := m.run(time.Minute); epochs > 0 {
		t.Errorf("the planner made %d more epochs", epochs)
	}
}

func TestFaultyJoinersAreGivenNothing(t *testing.T) {
	given := func() (count int) {
		m := newProbedModel(t, 6)
		for i := 6; i < 30; i++ { // they outnumber the rest
			m.slow[nodeName(i)] = []probe.Sample{{Echo: 999}, {Sync: 999}, {Sync: 80}, {Late: 400}, {Echo: 80}}[i%5]
		}
		m.grow(6, 33)
		m.until(30*time.Second, func() bool {
			for i := 6; i < 30; i++ {
				count += m.holding(i).Segments
			}
			return count > 0
		})
		if count == 0 && (len(m.faulty()) != 24 || m.holding(32).Shards+m.holding(31).Shards+m.holding(30).Shards == 0 || !m.health().Balanced) {
			t.Errorf("%v are faulty, and the cluster is %+v", m.faulty(), m.health())
		}
		return count
	}
	if count := given(); count > 0 {
		t.Errorf("they were given %d segments", count)
	}
	defer planner.RuleProbation.Omit()()
	if given() == 0 {
		t.Error("without probation they were given nothing either")
	}
}

func TestANodeThatFlapsIsKeptOut(t *testing.T) {
	m := newProbedModel(t, 6)
	var admissions int
	for range 20 {
		m.silence(m.node(4).Boot)
		m.run(4 * time.Second)
		clear(m.silentSince)
		if m.run(4 * time.Second); m.node(4).State == config.Active {
			admissions++
		}
	}
	if admissions != 1 || m.node(4).Fault != config.Flapping {
		t.Errorf("it was let back in %d times, and is %+v", admissions, m.node(4))
	}
	m.settle(30 * time.Second)
}

// When a busy node answers again, the others' reports still say that it has been silent.
func TestABusyNodeIsCutOffOnlyAfterALongerSilence(t *testing.T) {
	for silence, want := range map[time.Duration]config.NodeState{3 * time.Second: config.Active, 4 * time.Second: config.Down} {
		for _, clients := range []planner.Clients{{Queued: true}, {Connected: 1000}} {
			m := newProbedModel(t, 6)
			busy := m.node(4).Boot
			m.amend = func(report *planner.Report) {
				if m.addProbes(report); report.Boot == busy {
					report.Clients, report.Greeting = clients, !clients.Queued
				} else {
					report.Unheard = []config.Silence{{Boot: busy, For: silence}}
				}
			}
			if m.run(time.Second); m.node(4).State != want {
				t.Errorf("with %+v and after a silence of %v it is %+v", clients, silence, m.node(4))
			}
		}
	}
}

func TestANodeThatIsCutOffAndSilentInTurnMakesFewEpochs(t *testing.T) {
	m := newProbedModel(t, 6)
	sick := m.node(4).Boot
	m.amend = func(report *planner.Report) {
		if m.addProbes(report); report.Boot != sick {
			report.Unheard = []config.Silence{{Boot: sick, For: 3 * time.Second}}
		}
	}
	m.run(10 * time.Second)
	epochs := 0
	for range 10 {
		m.silence(sick)
		epochs += m.run(3 * time.Second)
		clear(m.silentSince)
		epochs += m.run(time.Second)
	}
	if epochs > 8 || m.node(4).State != config.Down {
		t.Errorf("in 40 s there were %d epochs, and it is %+v", epochs, m.node(4))
	}
	m.silence(sick)
	if m.run(15 * time.Second); m.node(4).CutOff {
		t.Error("it has died, and is still said to run")
	}
}
