package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

func TestANodeThatIsNeededEarlyAndFailsHasNotRelapsed(t *testing.T) {
	m := newProbedModel(t, 3)
	for turn := range 12 { // each of two nodes is needed while the other is down
		m.silence(m.node(turn % 2).Boot)
		if m.run(4 * time.Second); m.node(1-turn%2).State != config.Active {
			t.Fatalf("in turn %d a needed node is %+v", turn, m.node(1-turn%2))
		}
		clear(m.silentSince)
		m.run(4 * time.Second)
	}
	if m.until(30*time.Second, func() bool { return len(m.faulty()) == 0 }) > 30*time.Second {
		t.Errorf("mended nodes are still kept out: %+v", m.c.Nodes)
	}
}

// cutOff silences the node, and loses its echoes, for a while.
func (m *probedModel) cutOff(i int, lasts time.Duration) {
	boot := m.node(i).Boot
	before := m.slow[nodeName(i)]
	m.slow[nodeName(i)] = probe.Sample{Echo: 999}
	m.silence(boot)
	for end := m.now + lasts; m.now < end; m.run(step) {
		m.addProbes(&planner.Report{Boot: boot})
	}
	m.slow[nodeName(i)] = before
	clear(m.silentSince)
}

func TestACutIsNotTakenForABadLink(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for lasts := 2 * time.Second; lasts < 20*time.Second; lasts += time.Second {
			m := newProbedModel(t, nodes)
			m.run(probe.Window)
			m.cutOff(0, lasts)
			if m.until(30*time.Second, func() bool { return len(m.faulty()) > 0 }) <= 30*time.Second || m.node(0).State != config.Active {
				t.Errorf("of %d nodes, after a cut of %v: %v are faulty, and it is %+v", nodes, lasts, m.faulty(), m.node(0))
			}
		}
	}
}

func TestAThirdNodeIsMeasuredAgainstTheOtherTwo(t *testing.T) {
	m := newProbedModel(t, 3)
	busy := probe.Sample{Echo: 40}
	m.slow = map[ident.NodeName]probe.Sample{"n0": busy, "n1": busy, "n2": busy}
	m.run(probe.Window)
	m.slow["n0"] = probe.Sample{Echo: 999}
	if m.run(time.Minute); m.node(0).Fault != config.SlowNetwork {
		t.Fatalf("a node whose link has failed is %+v", m.node(0))
	}
	m.slow["n0"] = busy
	if m.run(probe.Window + time.Second); m.node(0).State != config.Active {
		t.Errorf("a node that is as quick as the others is %+v", m.node(0))
	}
}
