package planner_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func (m *model) plan(sparing bool) *config.Config {
	view := m.view()
	view.Sparing = sparing
	return planner.Plan(m.c, view)
}

func TestASparingPlannerLeavesOnlyWhatCanWait(t *testing.T) {
	m := settledModel(t, 6, 24)
	m.flushing = false
	m.grow(6, 9)
	before := m.c
	for end := m.now + 20*time.Second; m.now < end; m.now += step {
		if next := m.plan(true); next != nil {
			m.publish(next)
		}
	}
	if movedShards(before, m.c) > 0 {
		t.Error("a sparing planner evens the nodes out")
	}
	if m.run(step); m.handoffs == 0 {
		t.Fatal("nothing was left to even out")
	}
	if m.now += 3 * step; m.plan(true) == nil {
		t.Error("the start of a segment waits to be recorded")
	}
	m.run(20 * time.Second)
	if m.flushing = true; m.plan(true) != nil || m.plan(false) == nil {
		t.Error("flushed segments must be dropped, but not by a sparing planner")
	}
	m.silence(m.c.Nodes[0].Boot)
	if m.now += deadAfter; m.plan(true) == nil {
		t.Error("a takeover waits")
	}
}
