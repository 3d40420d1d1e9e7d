package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) flush(within time.Duration) error {
	ctx, cancel := context.WithTimeout(w.ctx, within)
	defer cancel()
	return w.Admin().Flush(ctx, nil)
}

func TestNodesWithoutTheBucketGiveUpTheirShards(t *testing.T) {
	for name, pick := range map[string]func(w *world) []string{
		"the planner":  func(w *world) []string { watchers, _ := w.watchers(); return watchers[:1] },
		"another node": func(w *world) []string { _, rest := w.watchers(); return rest[:1] },
		"a zone":       func(*world) []string { return []string{"n1", "n4"} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 6, func(w *world) {
				stall := w.longestStall(func() {
					cut := pick(w)
					for _, name := range cut {
						w.CutBucket(simcluster.Target(name))
					}
					settled := time.Now().Add(20 * time.Second)
					check(w.T, w.flush(15*time.Second))
					time.Sleep(time.Until(settled))
					before := w.config()
					time.Sleep(time.Minute)
					if down := w.inState(config.Down); !slices.Equal(down, cut) || !slices.Equal(w.config().Nodes, before.Nodes) {
						w.Errorf("%v have no bucket, and %v are down, or the nodes' states still change", cut, down)
					}
					if problems := w.status().Problems; !strings.Contains(problems[0], "cannot reach the bucket, as others can") {
						w.Errorf("the status says %q", problems)
					}
					w.HealBucket(simcluster.AllNodes)
					time.Sleep(10 * time.Second)
					check(w.T, w.AwaitSettled(w.ctx))
					if active := w.inState(config.Active); len(active) != 6 {
						w.Errorf("only %v are back", active)
					}
				})
				if stall > time.Second {
					w.Errorf("a call took %v", stall)
				}
			})
		})
	}
}

func TestNodesWithoutTheBucketVoteButOwnNothingOnceAZoneDies(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for _, zones := range [][2]simcluster.Target{{"zone-a", "zone-b"}, {"zone-b", "zone-c"}, {"zone-c", "zone-b"}} {
			t.Run(fmt.Sprint(nodes, zones), func(t *testing.T) {
				simulate(t, nodes, func(w *world) {
					stall := w.longestStall(func() {
						w.CutBucket(zones[0])
						check(w.T, w.flush(time.Minute))
						time.Sleep(10 * time.Second)
						w.Kill(zones[1])
						time.Sleep(90 * time.Second)
						check(w.T, w.flush(10*time.Second))
					})
					if stall > 10*time.Second {
						w.Errorf("a call took %v", stall)
					}
				})
			})
		}
	}
}

func TestAnOutageOfTheBucketIsBlamedOnNoNode(t *testing.T) {
	for _, spared := range [][]string{nil, {"n0", "n3"}} {
		t.Run(fmt.Sprint("sparing ", spared), func(t *testing.T) {
			simulate(t, 6, func(w *world) {
				before := w.config()
				w.longestStall(func() {
					w.CutBucket(simcluster.AllNodes)
					for _, name := range spared { // one zone, which cannot serve alone
						w.HealBucket(simcluster.Target(name))
					}
					if w.flush(90*time.Second) == nil {
						w.Error("a flush needed no bucket")
					}
					for _, n := range before.BySeniority() {
						w.HealBucket(simcluster.Target(n.Name))
						if spared == nil {
							time.Sleep(time.Second)
						}
					}
					check(w.T, w.flush(time.Minute))
					time.Sleep(20 * time.Second)
				})
				if after := w.config(); !slices.Equal(after.Nodes, before.Nodes) {
					w.Errorf("the nodes were %+v, and are %+v", before.Nodes, after.Nodes)
				}
			})
		})
	}
}
