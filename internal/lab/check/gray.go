package check

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// judgedWithin is how long the cluster takes to judge a machine that is only slow.
const judgedWithin = 15 * time.Second

// gray is chaos in which every fault leaves a machine half working, and some meet a clean one.
func gray(r *rig, _ int) { r.strikeWhileScaling(r.strikeGray) }

// strikeGray lasts until the fault may have been judged. Sometimes a node of another zone then fails outright, and
// service is still owed.
func (r *rig) strikeGray() (undo func()) {
	victim := r.random.IntN(r.settings.cluster.Nodes)
	node, relieved := r.nthNode(victim), false
	switch kind := r.random.IntN(5); {
	case kind == 0:
		undo = r.inflict(devcluster.WrongMTU, node)
	case kind == 1:
		undo = r.alternate(devcluster.Cut, node, 4*time.Second, 4*time.Second)
	case kind == 2:
		undo = r.alternate(devcluster.Pause, node, 900*time.Millisecond, 100*time.Millisecond)
	case kind == 3 && len(r.access.mounts) > 0:
		name := mountName(r.random.IntN(len(r.access.mounts)))
		owed, stop := r.run.Excuse(name, "stutter "+name), r.alternate(devcluster.Pause, name, 2600*time.Millisecond, 200*time.Millisecond)
		undo = func() { stop(); owed() }
	default:
		undo, relieved = r.inflict(slow, node), true
	}
	if r.sleep(judgedWithin); relieved {
		mend := r.inflict(pick(r.random, outages...), r.nthNode(victim+1))
		defer mend()
		r.sleep(r.upTo(longestFault))
	}
	return undo
}

// alternate keeps making a fault and undoing it.
func (r *rig) alternate(action devcluster.Action, target string, faultyFor, soundFor time.Duration) (stop func()) {
	r.note("%s %s for %v of every %v", action, target, faultyFor, faultyFor+soundFor)
	r.struck.Store(target, true)
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	apply := func(action devcluster.Action, lasts time.Duration) {
		if err := r.cluster.Fault(r.life, action, target); err != nil {
			r.abort(err)
		}
		_ = clock.Sleep(ctx, lasts) // the loop sees ctx end
	}
	running.Go(func() {
		for ctx.Err() == nil {
			apply(action, faultyFor)
			apply(undoing[action], soundFor)
		}
	})
	return func() {
		cancel()
		running.Wait()
		r.note("%s %s", undoing[action], target)
	}
}

// longestExclusion returns for how long a node may still be kept out of service for its earlier faults. One that the scenario
// has never struck gets no such time.
func (r *rig) longestExclusion(ctx context.Context) (longest time.Duration, err error) {
	cluster, err := r.cluster.Admin(ctx)
	if err != nil {
		return 0, err
	}
	defer cluster.Client.Close()
	current, err := cluster.Config(ctx)
	if err != nil {
		return 0, err
	}
	for _, n := range current.Nodes {
		if n.Fault != config.Sound {
			r.note("wait for %s, which is kept out for the fault %q", n.Name, n.Fault)
			r.result.Counts["nodes that had to return by themselves"]++
			for _, target := range []string{string(n.Name), "zone-" + string(n.Zone), "nodes"} {
				if _, struck := r.struck.Load(target); struck {
					longest = max(longest, planner.Exclusion(n.Strikes))
				}
			}
		}
	}
	return longest, nil
}
