package night

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// simulatedNight runs a small render night on four Go clients, while a simulated cluster goes 3 -> 6 -> 3 nodes.
func simulatedNight(t *testing.T) *Summary {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3})
	must(t, err)
	defer cluster.Close()
	dial := func(name string, n int) (targets []target.FS, err error) {
		for i := range n {
			inner, err := cluster.Client(t.Context(), fmt.Sprint(name, i), simcluster.Zones[i%len(simcluster.Zones)])
			if err != nil {
				return nil, err
			}
			outer, err := client.Dial(fsclient.Provide(t.Context(), inner), client.Options{})
			if err != nil {
				return nil, err
			}
			targets = append(targets, target.Client{FS: outer.WithUser(client.User{})})
		}
		return targets, nil
	}
	targets, err := dial("worker", 4)
	must(t, err)
	plan := smallPlan()
	setUpOn(t, plan, targets[0])
	operator := cluster.Admin()
	must(t, operator.Flush(ctx, nil))
	scale := func(nodes int) func(context.Context) error {
		return func(ctx context.Context) error { return cluster.Scale(ctx, nodes) }
	}
	options := Options{
		Plan: plan, Timing: smallTiming, Steps: []Step{{Growing, scale(6)}, {Shrinking, scale(3)}},
		Observe: func(ctx context.Context, sample *Sample) error {
			status, err := operator.Status(ctx)
			if err == nil {
				sample.Note(status)
			}
			return err
		},
	}
	auditors := func() ([]target.FS, error) { return dial("auditor", 1) }
	return summarize(t, conduct(t, options, CrewOptions{Lane: alone, Targets: targets, Auditors: auditors}))
}

func TestRenderNightPassesWhileTheClusterScales(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		summary := simulatedNight(t)
		must(t, summary.Err())
		growing, shrinking := summary.Phase(Growing), summary.Phase(Shrinking)
		if growing.NodesBefore != 3 || growing.NodesAfter != 6 || shrinking.NodesAfter != 3 {
			t.Errorf("the nodes went %d -> %d -> %d", growing.NodesBefore, growing.NodesAfter, shrinking.NodesAfter)
		}
		if growing.Completed == 0 || shrinking.Completed == 0 || summary.Whole.Counters.Revocations == 0 {
			t.Errorf("too little ran: %+v", summary.Whole)
		}
	})
}

func TestRenderNightFailsAsStaleWithoutRevocation(t *testing.T) {
	defer lease.RuleRevoke.Omit()()
	synctest.Test(t, func(t *testing.T) {
		if summary := simulatedNight(t); summary.Passed || summary.Verdict.Failed[referee.Stale].Count == 0 {
			t.Errorf("want stale answers, got: %v", summary.Err())
		}
	})
}
