package planner_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

var finalize = planner.Request{Finalize: &planner.Finalizing{}}

// upgradedBut records all nodes as knowing this release's level, except those with the numbers.
func (m *model) upgradedBut(old ...int) {
	next := m.c.Draft()
	for i := range next.Nodes {
		if n := &next.Nodes[i]; !slices.ContainsFunc(old, func(i int) bool { return nodeName(i) == n.Name }) {
			n.Knows = level.Current
		}
	}
	m.publish(next)
	m.run(time.Second)
}

func (m *model) joinOfOldNode() planner.Request {
	return planner.Request{Join: &planner.Join{Name: "late", Zone: "a", Addr: "elsewhere", Volume: 99, Boot: 99, CacheID: 99, Seen: m.c.Epoch, Knows: level.Previous}}
}

func TestFinalizingNamesEachNodeThatMayBeOld(t *testing.T) {
	m := settledModel(t, 6, 8)
	m.upgradedBut(1, 4)
	m.silence(m.c.NodeByName("n4").Boot)
	m.silence(m.c.NodeByName("n5").Boot) // which is new, and may stay down
	m.run(5 * time.Second)
	err := m.request(finalize)
	if !errors.Is(err, config.ErrOldNodes) || m.c.Level != level.Previous {
		t.Fatalf("finalizing gives %v, and level %v", err, m.c.Level)
	}
	if text := err.Error(); !strings.Contains(text, "drain them: n1. ") || !strings.HasSuffix(text, "disk is gone: n4") {
		t.Errorf("the refusal is %q", text)
	}
}

func TestANodeThatGoesBackIsOldAgain(t *testing.T) {
	m := settledModel(t, 3, 8)
	m.upgradedBut()
	m.boot(2, 3, false)
	if err := m.request(finalize); !errors.Is(err, config.ErrOldNodes) {
		t.Errorf("finalizing gives %v", err)
	}
	defer config.RuleFinalizeAllNew.Omit()()
	if err := m.request(finalize); err != nil {
		t.Errorf("without its rule, finalizing gives %v", err)
	}
}

func TestOfFinalizingAndAnOldJoinOnlyTheFirstSucceeds(t *testing.T) {
	for _, joinsFirst := range []bool{true, false} {
		m := settledModel(t, 3, 8)
		m.upgradedBut()
		requests := []planner.Request{finalize, m.joinOfOldNode()}
		if joinsFirst {
			slices.Reverse(requests)
		}
		first, second := m.request(requests[0]), m.request(requests[1])
		joined, finalized := m.c.NodeByName("late") != nil, m.c.Level == level.Current
		if first != nil || second == nil || joined != joinsFirst || finalized == joinsFirst {
			t.Errorf("with the join first (%v) they give %v and %v; joined %v, finalized %v", joinsFirst, first, second, joined, finalized)
		}
	}
}

func TestALevelIsOfferedOnceEveryShardHasEnteredIt(t *testing.T) {
	if entered := shardsEnteredWhenOffered(t); entered != 8 {
		t.Errorf("the level is offered with %d of 8 shards entered", entered)
	}
	defer planner.RuleOfferAfterShards.Omit()()
	if shardsEnteredWhenOffered(t) == 8 {
		t.Error("the check passes without its rule")
	}
}

func shardsEnteredWhenOffered(t *testing.T) ident.Shard {
	m := settledModel(t, 3, 8)
	m.upgradedBut()
	if err := m.request(finalize); err != nil {
		t.Fatal(err)
	}
	for entered := range ident.Shard(9) {
		m.amend = func(r *planner.Report) {
			for i := range r.Shards {
				if r.Shards[i].Shard < entered {
					r.Shards[i].Entered = level.Current
				}
			}
		}
		if m.run(time.Second); m.c.Offered == level.Current {
			return entered
		}
	}
	t.Fatal("the level is never offered")
	return 0
}

func TestAnOldJoinCallsOffAScheduledFinalizing(t *testing.T) {
	m := settledModel(t, 3, 8)
	m.upgradedBut()
	schedule := planner.Request{Finalize: &planner.Finalizing{Later: true, At: 1}}
	if err := m.request(schedule); err != nil || m.c.FinalizeAt != 1 {
		t.Fatalf("scheduling gives %v, and the time %d", err, m.c.FinalizeAt)
	}
	if err := m.request(m.joinOfOldNode()); err != nil || m.c.FinalizeAt != 0 {
		t.Fatalf("the join gives %v, and leaves the time %d", err, m.c.FinalizeAt)
	}
	if err := m.request(schedule); !errors.Is(err, config.ErrOldNodes) {
		t.Errorf("scheduling beside an old node gives %v", err)
	}
}

func TestAScheduleDoesNotOutlastTheJoinThatAnOldNodeWrites(t *testing.T) {
	m := settledModel(t, 3, 8)
	m.upgradedBut(1)
	m.c.FinalizeAt, m.c.FinalizeTo = 1, level.Current
	if m.run(time.Second); m.c.Level == level.Current || m.c.FinalizeAt != 0 {
		t.Errorf("the level is %d, and the time %d", m.c.Level, m.c.FinalizeAt)
	}
}

func TestAnEarlierReleasesScheduleFinalizesNothing(t *testing.T) {
	m := settledModel(t, 3, 8)
	m.upgradedBut()
	m.c.FinalizeAt, m.c.FinalizeTo = 1, level.Previous
	if m.run(time.Second); m.c.Level == level.Current || m.c.FinalizeAt != 0 {
		t.Errorf("the level is %d, and the time %d", m.c.Level, m.c.FinalizeAt)
	}
}

func TestNoEarlierReleaseCanJoinARaisedTree(t *testing.T) {
	oldNodeJoins := func() bool {
		m := settledModel(t, 3, 8)
		m.c.Level, m.c.Offered = level.Previous-1, level.Previous-1
		m.c.Raise()
		return m.request(m.joinOfOldNode()) == nil
	}
	if oldNodeJoins() {
		t.Error("a node of the previous release joins")
	}
	defer config.RuleRaisePastOld.Omit()()
	if !oldNodeJoins() {
		t.Error("the check passes without its rule")
	}
}

// An old node may have joined in any epoch that the joiner has not looked at.
func TestAJoinRaisesOnlyTheOutdatedEpochThatItHasSeen(t *testing.T) {
	m := settledModel(t, 3, 8)
	m.c.Level, m.c.Offered = level.Previous, level.Previous-1
	request := m.joinOfOldNode()
	request.Join.Knows = level.Current
	m.publish(m.c.Draft())
	if err := m.request(request); !errors.Is(err, planner.ErrOutdated) || !m.c.Outdated() {
		t.Errorf("a join from before the last epoch gives %v, and level %v", err, m.c.Level)
	}
	request.Join.Seen = m.c.Epoch
	if err := m.request(request); err != nil || m.c.Level != level.Current || m.c.Offered != level.Previous {
		t.Errorf("the join gives %v and level %v, with level %v offered", err, m.c.Level, m.c.Offered)
	}
}
