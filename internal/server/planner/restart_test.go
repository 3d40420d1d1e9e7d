package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func TestARestartWaitsUntilTwoOtherZonesServe(t *testing.T) {
	m := settledModel(t, 3, 6)
	m.boot(0, 3, false)
	if m.request(planner.Request{Restart: "n1"}) == nil {
		t.Error("a node that has only joined counts as staying")
	}
	m.settle(10 * time.Second)
	if err := m.request(planner.Request{Restart: "n1"}); err != nil {
		t.Error(err)
	}
}

func TestNodesWithASegmentInCommonRestartInTurn(t *testing.T) {
	m := settledModel(t, 6, 64)
	if err := m.request(planner.Request{Restart: "n0"}); err != nil {
		t.Fatal(err)
	}
	if m.request(planner.Request{Restart: "n1"}) == nil {
		t.Error("two zones restart at once")
	}
	if err := m.request(planner.Request{Restart: "n3"}); err != nil {
		t.Errorf("a node of the same zone must wait: %v", err)
	}
}

// It has exited by then, and counts as alive for another second.
func TestANodeThatHasHandedOffForARestartIsGivenNothing(t *testing.T) {
	m := settledModel(t, 3, 6)
	if err := m.request(planner.Request{Restart: "n0"}); err != nil {
		t.Fatal(err)
	}
	m.run(5 * time.Second)
	volume := m.c.NodeByName("n0").Volume
	if m.c.InOpenSegment(volume) {
		t.Fatal("it has not handed off")
	}
	m.silence(m.c.NodeByName("n1").Boot)
	if m.run(5 * time.Second); m.c.InOpenSegment(volume) {
		t.Error("it is in a segment again")
	}
}

func TestAStalledShardIsTakenOver(t *testing.T) {
	m := settledModel(t, 3, 1)
	stalled := m.c.Shards[0].Newest().Epoch
	m.amend = func(r *planner.Report) {
		for i := range r.Shards {
			r.Shards[i].Stalled = r.Shards[i].Epoch == stalled
		}
	}
	if m.settle(5 * time.Second); m.takeovers != 1 {
		t.Errorf("%d takeovers", m.takeovers)
	}
}

func TestOnlyWritersDetoursCostANodeItsPlace(t *testing.T) {
	for writers, relieved := range map[uint32]bool{0: false, 10: true} {
		m, culprit := settledModel(t, 6, 6), ident.NodeName("n4")
		m.c.NodeByName(culprit).Addr = "blocked"
		m.amend = func(r *planner.Report) {
			r.Clients = planner.Clients{Connected: 10, Detours: []planner.Detour{{Addr: "blocked", Clients: 10, Writers: writers}}}
		}
		if m.run(5 * time.Second); m.c.NodeByName(culprit).InService() == relieved {
			t.Errorf("with %d writers the node is %+v", writers, m.c.NodeByName(culprit))
		}
	}
}
