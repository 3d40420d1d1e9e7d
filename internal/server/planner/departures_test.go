package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// signalled is a cluster of twelve nodes, of which the last nine may be told to end.
type signalled struct {
	*model
	told map[ident.Boot]bool
}

func newSignalled(t *testing.T) signalled {
	s := signalled{settledModel(t, 12, 192), map[ident.Boot]bool{}}
	s.handoffs, s.amend = 0, func(r *planner.Report) { r.Quitting = s.told[r.Boot] }
	return s
}

func (s signalled) tell(node int) { s.told[s.c.NodeByName(nodeName(node)).Boot] = true }

func (s signalled) leave(nodes ...int) {
	for _, node := range nodes {
		s.tell(node)
		if err := s.request(planner.Request{Drain: []ident.NodeName{nodeName(node)}}); err != nil {
			s.Fatalf("%v", err)
		}
	}
}

func (s signalled) shardsOf(node int) int {
	if n := s.c.NodeByName(nodeName(node)); n != nil {
		return planner.Holdings(s.c)[n.Volume].Shards
	}
	return 0
}

func TestTheLastOfAWaveOfLeaversIsGivenNoShards(t *testing.T) {
	s := newSignalled(t)
	s.leave(3, 4, 5)
	for node := 6; node < 12; node++ {
		if s.run(step); s.shardsOf(11) > 16 {
			t.Fatalf("the last leaver owns %d shards", s.shardsOf(11))
		}
		s.leave(node)
	}
	if s.run(4 * time.Second); s.shardsOf(0)+s.shardsOf(1)+s.shardsOf(2) != 192 || s.handoffs > 192 {
		t.Errorf("there were %d handoffs, and the first node owns %d shards", s.handoffs, s.shardsOf(0))
	}
}

func TestANodeThatQuitsButHasYetToLeaveGetsNoShardsAndHoldsNobodyUpForLong(t *testing.T) {
	s := newSignalled(t)
	s.tell(11)
	s.leave(3, 4, 5, 6, 7, 8, 9, 10)
	for waited := time.Duration(0); s.shardsOf(3) > 0; waited += step {
		if s.run(step); s.shardsOf(11) > 16 || waited > 4*time.Second {
			t.Fatalf("after %v it owns %d shards, and a leaver %d", waited, s.shardsOf(11), s.shardsOf(3))
		}
	}
}

func TestALoneLeaverWaitsForNoOther(t *testing.T) {
	s := newSignalled(t)
	s.leave(3)
	if s.run(500 * time.Millisecond); s.shardsOf(3) > 0 {
		t.Errorf("it still owns %d shards", s.shardsOf(3))
	}
}
