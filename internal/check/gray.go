package check

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/devcluster"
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

// awaitedStrikes covers a node's first exclusion, of 20 s. Each relapse doubles that, and would soon outlast a step.
const awaitedStrikes = 2

// pardon restarts the nodes that earlier faults keep out of service again and again, as an operator would once those are
// mended. Any other must return by itself.
func (r *rig) pardon(ctx context.Context) error {
	cluster, err := r.cluster.Admin(ctx)
	if err != nil {
		return err
	}
	defer cluster.Client.Close()
	current, err := cluster.Config(ctx)
	for i := 0; err == nil && i < len(current.Nodes); i++ {
		switch n := current.Nodes[i]; {
		case n.Fault == config.Sound:
		case n.Strikes <= awaitedStrikes:
			r.note("wait for %s, which is kept out for the fault %q", n.Name, n.Fault)
			r.result.Counts["nodes that had to return by themselves"]++
		default:
			r.note("restart %s, which has relapsed, and is kept out for the fault %q", n.Name, n.Fault)
			err = errors.Join(r.cluster.Fault(ctx, devcluster.Kill, string(n.Name)), r.cluster.Fault(ctx, devcluster.Start, string(n.Name)))
		}
	}
	return err
}
