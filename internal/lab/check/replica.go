package check

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	// bystanderGoal is well below slowSync, and below a lease.
	bystanderGoal = time.Second
	// replicaFaultLasts covers a takeover of the replica's own shards, and its replacement in the others.
	replicaFaultLasts = 6 * time.Second
	bystanders        = 4
)

// badReplica keeps writing and reading files whose shards have a replica on the faulty node, and their owner elsewhere.
func badReplica(r *rig, number int) {
	actions := []devcluster.Action{slow, devcluster.Kill, devcluster.Pause, devcluster.Cut}
	action, victim := actions[number%len(actions)], r.nthNode(r.random.IntN(r.settings.cluster.Nodes))
	var witnesses []*witness
	for len(witnesses) < bystanders {
		w := r.newWitness()
		if w == nil {
			return
		}
		defer w.Close()
		if owner, replicas := r.placement(w); string(owner.Name) != victim && slices.Contains(replicas, victim) {
			witnesses = append(witnesses, w)
		}
	}

	longest := make([]time.Duration, len(witnesses))
	faulty, end := context.WithCancel(r.ctx)
	defer end()
	var using errgroup.Group
	for i, w := range witnesses {
		using.Go(func() error {
			for clock.Sleep(faulty, 5*time.Millisecond) == nil {
				began := time.Now()
				if err := errors.Join(w.WriteAt([]byte(newText), 0), expectText(w, newText)); err != nil {
					return err
				}
				longest[i] = max(longest[i], time.Since(began))
			}
			return nil
		})
	}
	undo := r.inflict(action, victim)
	r.sleep(replicaFaultLasts)
	end()
	if r.step("use the bystanders' files", func(context.Context) error { return using.Wait() }); r.ctx.Err() == nil {
		r.measure("longest write and read beside a replica's "+string(action), bystanderGoal, slices.Max(longest))
	}
	undo()
}
