package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// longestFault is well over a lease, so faults end before, during and after a takeover.
const longestFault = 8 * time.Second

var outages = []devcluster.Action{devcluster.Kill, devcluster.Pause, devcluster.Cut}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

// chaos makes one fault after another while the cluster scales. Most stay within one zone or mount, and service is owed
// throughout.
func chaos(r *rig, _ int) {
	r.strikeWhileScaling(r.strikeNode, r.strikeNode, r.strikeNode, r.strikeZone, r.strikeZone, r.strikeMount, r.strikeMount, r.strikeBucket, r.storm, r.strikeGray)
}

// strikeWhileScaling waits between faults until every shard has three replicas again, but not for the scaling.
func (r *rig) strikeWhileScaling(strikes ...func() (undo func())) {
	scaling, stop := context.WithCancel(r.ctx)
	var scaler sync.WaitGroup
	scaler.Go(func() { r.keepScaling(scaling, rand.New(rand.NewPCG(r.seed, 1))) })
	for end := time.Now().Add(r.duration); time.Now().Before(end) && r.ctx.Err() == nil; {
		undo := pick(r.random, strikes...)()
		r.sleep(r.upTo(longestFault))
		undo()
		r.result.Counts["faults"]++
		r.step("wait for the cluster to heal", r.awaitHealth)
		r.sleep(r.upTo(2 * time.Second))
	}
	stop()
	scaler.Wait()
	r.result.Counts["changes of size"] = r.resizes.Load()
}

// keepScaling never goes below the usual size, so the nodes that faults name are always there.
func (r *rig) keepScaling(ctx context.Context, random *rand.Rand) {
	least := r.settings.cluster.Nodes
	for nodes := least; clock.Sleep(ctx, time.Duration(random.Int64N(int64(4*time.Second)))) == nil; r.resizes.Add(1) {
		nodes = least + (nodes-least+1+random.IntN(least))%(least+1)
		r.note("scale to %d", nodes)
		if err := r.scale(ctx, nodes); ctx.Err() != nil {
			break
		} else if err != nil {
			r.abort(fmt.Errorf("scale to %d: %w", nodes, err))
		}
	}
}

func (r *rig) scale(ctx context.Context, nodes int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	return r.cluster.ScaleAroundFaults(ctx, nodes)
}

func (r *rig) awaitHealth(ctx context.Context) error {
	var reasons []string
	for {
		if status, err := r.cluster.Status(ctx); err == nil && status.Healthy {
			return nil
		} else if err == nil {
			reasons = slices.Concat(status.Problems, status.Waiting)
		}
		if err := clock.Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("%w, and the status says %q", err, reasons)
		}
	}
}

func (r *rig) strikeNode() (undo func()) {
	return r.inflict(pick(r.random, append(outages, slow, devcluster.Destroy)...), r.nthNode(r.random.Int()))
}

func (r *rig) strikeZone() (undo func()) {
	return r.inflict(pick(r.random, append(outages, slow)...), r.nthZone(r.random.Int()))
}

func (r *rig) strikeMount() (undo func()) {
	if len(r.access.mounts) == 0 {
		return r.strikeNode()
	}
	return r.inflictOnMount(pick(r.random, outages...), r.random.IntN(len(r.access.mounts)))
}

// strikeBucket is excused, since cold reads and failover wait for the bucket.
func (r *rig) strikeBucket() (undo func()) {
	owed := r.run.Excuse(history.Everyone, "the bucket is out")
	restore := r.inflict(pick(r.random, outages...), "bucket")
	return func() {
		restore()
		owed()
	}
}

// storm takes out two or three zones, each in its own way and at its own moment.
func (r *rig) storm() (undo func()) {
	owed := r.run.Excuse(history.Everyone, "several zones are out")
	var undos []func()
	for _, zone := range r.random.Perm(len(zones))[:2+r.random.IntN(2)] {
		undos = append(undos, r.inflict(pick(r.random, outages...), r.nthZone(zone)))
		r.sleep(r.upTo(longestFault / 2))
	}
	return func() {
		for _, i := range r.random.Perm(len(undos)) {
			r.sleep(r.upTo(longestFault / 4))
			undos[i]()
		}
		owed()
	}
}
