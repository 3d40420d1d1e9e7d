package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// victim is the node that --kill kills. Every size of cluster has it.
const victim = "n1"

// spotSilence outlasts the longest call that a run allows, so that no call is saved by a refused connection.
const spotSilence = 12 * time.Second

// steps grow the local cluster to peak unless that is zero, kill a node if asked, and shrink it back. With spot the
// added nodes are spot nodes, and it is all of those that are killed.
func (s *site) steps(peak int, spot, kill bool) (steps []night.Step) {
	scale := func(nodes int) func(context.Context) error {
		if spot {
			return func(ctx context.Context) error { return s.local.ScaleWithSpot(ctx, nodes, 0) }
		}
		return func(ctx context.Context) error { return s.local.Scale(ctx, nodes) }
	}
	if peak > 0 {
		steps = append(steps, night.Step{Phase: night.Growing, Do: scale(peak)})
	}
	if kill && spot {
		return append(steps, night.Step{Phase: night.NodeDown, Do: s.reclaimSpot})
	} else if kill {
		steps = append(steps, night.Step{Phase: night.NodeDown, Do: func(ctx context.Context) error {
			if err := s.killAndRestart(ctx); err != nil {
				return err
			}
			return s.local.Scale(ctx, max(peak, s.watcher.nodes))
		}})
	}
	if peak > 0 {
		steps = append(steps, night.Step{Phase: night.Shrinking, Do: scale(s.watcher.nodes)})
	}
	return steps
}

// reclaimSpot has every spot node fall silent and lose its disks. A process that is only killed would refuse connections,
// which a machine that has vanished does not.
func (s *site) reclaimSpot(ctx context.Context) error {
	if err := s.local.Fault(ctx, devcluster.Cut, devcluster.SpotNodes); err != nil {
		return err
	}
	err := cmp.Or(s.local.Fault(ctx, devcluster.Pause, devcluster.SpotNodes), clock.Sleep(ctx, spotSilence))
	if err = errors.Join(err, s.local.Fault(context.WithoutCancel(ctx), devcluster.Destroy, devcluster.SpotNodes)); err != nil {
		return err
	}
	return s.local.Scale(ctx, s.watcher.nodes)
}

// killAndRestart leaves the victim dead until the others serve all its shards, so that its return hides nothing.
func (s *site) killAndRestart(ctx context.Context) error {
	if err := s.local.Fault(ctx, devcluster.Kill, victim); err != nil {
		return err
	}
	var err error
	for err == nil {
		if err = clock.Sleep(ctx, time.Second); err == nil {
			if status, err := s.watcher.status(ctx); err == nil && status.Serving {
				break
			}
		}
	}
	// Even an interrupted run gives the cluster its node back.
	restarting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
	defer cancel()
	return errors.Join(err, s.local.Fault(restarting, devcluster.Start, victim))
}

func (s *site) observe(ctx context.Context, sample *night.Sample) error {
	if used, stolen, err := machineCPU(); err == nil {
		sample.CPU.Machine, sample.CPU.Stolen = used, stolen
	}
	if s.watcher != nil {
		return s.watcher.observe(ctx, sample)
	}
	return nil
}
