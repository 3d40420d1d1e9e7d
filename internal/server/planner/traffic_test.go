package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

func TestANodeIsNotBlamedForTheQueuesOfItsOwnTraffic(t *testing.T) {
	type samples = map[ident.NodeName]probe.Sample
	replicas, full := []ident.NodeName{"n3", "n4", "n5"}, planner.Traffic{Journal: 30 << 20, Link: 12 << 20}
	for name, test := range map[string]struct {
		laden, blamed []ident.NodeName
		slow          samples
	}{
		"one file fills three journals":         {laden: replicas, slow: samples{"n3": {Sync: 150}, "n4": {Sync: 200}, "n5": {Sync: 120}}},
		"one link is full":                      {laden: replicas[:1], slow: samples{"n3": {Echo: 300}}},
		"two journals take as much quickly":     {laden: replicas, slow: samples{"n3": {Sync: 150}}, blamed: replicas[:1]},
		"the one laden node fails":              {laden: replicas[:1], slow: samples{"n3": {Sync: 999}}, blamed: replicas[:1]},
		"an idle link is slow beside full ones": {laden: replicas[1:], slow: samples{"n3": {Echo: 60}, "n4": {Echo: 60}, "n5": {Echo: 60}}, blamed: replicas[:1]},
		"many of the witnesses have full links": {
			laden: append([]ident.NodeName{"n1", "n2"}, replicas...),
			slow:  samples{"n1": {Echo: 90}, "n2": {Echo: 90}, "n3": {Echo: 90}, "n4": {Echo: 90}, "n5": {Echo: 90}},
		},
	} {
		m := newProbedModel(t, 12)
		m.run(probe.Window)
		m.slow, m.amend = test.slow, func(report *planner.Report) {
			if m.addProbes(report); slices.Contains(test.laden, m.c.NodeByBoot(report.Boot).Name) {
				report.Traffic = full
			}
		}
		if m.run(time.Minute); !slices.Equal(m.faulty(), test.blamed) {
			t.Errorf("%s: %v are faulty", name, m.faulty())
		}
	}
}

// The disk of n3 takes ever so much longer than the others, all of which carry a lot.
func TestASaturatedClusterKeepsANodeThatDoesItsShare(t *testing.T) {
	const much = 100 << 20
	for name, test := range map[string]struct {
		congested int
		carried   uint64
		took      probe.Millis
		blamed    bool
	}{
		"it keeps up":                   {congested: 12, carried: much * 9 / 10, took: 400},
		"it keeps up in long syncs":     {congested: 12, carried: much * 9 / 10, took: 900},
		"it falls behind":               {congested: 12, carried: much / 2, took: 400, blamed: true},
		"the others have room to spare": {congested: 3, carried: much, took: 400, blamed: true},
	} {
		m := newProbedModel(t, 12)
		m.run(probe.Window)
		m.slow, m.amend = map[ident.NodeName]probe.Sample{"n3": {Sync: test.took}}, func(report *planner.Report) {
			m.addProbes(report)
			place := slices.IndexFunc(m.c.Nodes, func(n config.Node) bool { return n.Boot == report.Boot })
			report.Traffic, report.Shrink.Congested = planner.Traffic{Journal: much, Link: much}, place < test.congested
			if m.c.Nodes[place].Name == "n3" {
				report.Traffic.Journal = test.carried
			}
		}
		if m.run(time.Minute); len(m.faulty()) > 0 != test.blamed {
			t.Errorf("%s: %v are faulty", name, m.faulty())
		}
	}
}

// With a zone down, the one slow journal makes everybody's commits late.
func TestASlowJournalIsRelievedWhileAZoneIsDown(t *testing.T) {
	m := newProbedModel(t, 6)
	m.run(probe.Window)
	m.silence(m.node(2).Boot)
	m.silence(m.node(5).Boot)
	m.run(15 * time.Second)
	m.slow, m.amend = map[ident.NodeName]probe.Sample{"n3": {Sync: 120}}, func(report *planner.Report) {
		m.addProbes(report)
		report.Traffic, report.Shrink.Congested = planner.Traffic{Journal: 4 << 20, Link: 4 << 20}, true
	}
	if m.run(30 * time.Second); !slices.Contains(m.faulty(), "n3") {
		t.Errorf("%v are faulty", m.faulty())
	}
}

// All nodes serve many reads, and no commit is late.
func TestABusyNodeMustBeMuchSlowerToLoseItsPlace(t *testing.T) {
	const much = 150 << 20
	for name, test := range map[string]struct {
		others, own uint64
		slow        probe.Sample
		blamed      bool
	}{
		"its syncs stall now and then": {others: much, own: much, slow: probe.Sample{Sync: 100}},
		"its link has a queue":         {others: much, own: much, slow: probe.Sample{Echo: 60}},
		"its disk is really slow":      {others: much, own: much, slow: probe.Sample{Sync: 400}, blamed: true},
		"its link carries too little":  {others: much, own: much / 2, slow: probe.Sample{Echo: 60}, blamed: true},
		"the cluster is quiet":         {others: much / 10, own: much / 10, slow: probe.Sample{Sync: 100}, blamed: true},
	} {
		m := newProbedModel(t, 12)
		m.run(probe.Window)
		m.slow, m.amend = map[ident.NodeName]probe.Sample{"n3": test.slow}, func(report *planner.Report) {
			m.addProbes(report)
			if report.Traffic.Link = test.others; m.c.NodeByBoot(report.Boot).Name == "n3" {
				report.Traffic.Link = test.own
			}
		}
		if m.run(time.Minute); len(m.faulty()) > 0 != test.blamed {
			t.Errorf("%s: %v are faulty", name, m.faulty())
		}
	}
}

// A full processor delays every probe. To relieve the node would move its clients to the next, and empty its cache.
func TestANodeWhoseClientsQueueKeepsItsPlaceWhileItDoesItsShare(t *testing.T) {
	for name, test := range map[string]struct {
		work   uint32
		slow   probe.Sample
		blamed bool
	}{
		"its process runs late":   {work: 5000, slow: probe.Sample{Late: 100, Sync: 100}},
		"its disk is really slow": {work: 5000, slow: probe.Sample{Sync: 400}, blamed: true},
		"its host starves it":     {work: 2000, slow: probe.Sample{Late: 100}, blamed: true},
	} {
		m := newProbedModel(t, 12)
		m.run(probe.Window)
		m.slow, m.amend = map[ident.NodeName]probe.Sample{"n3": test.slow}, func(report *planner.Report) {
			m.addProbes(report)
			if report.Work = 5000; m.c.NodeByBoot(report.Boot).Name == "n3" {
				report.Work, report.Clients.Queued = test.work, true
			}
		}
		if m.run(time.Minute); len(m.faulty()) > 0 != test.blamed {
			t.Errorf("%s: %v are faulty", name, m.faulty())
		}
	}
}
