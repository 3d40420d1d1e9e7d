package bench

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// victim is the node that --kill kills. Every size of cluster has it.
const victim = "n1"

// steps grow the local cluster to peak unless that is zero, kill a node if asked, and shrink it back.
func (s *site) steps(peak int, kill bool) (steps []night.Step) {
	scale := func(nodes int) func(context.Context) error {
		return func(ctx context.Context) error { return s.local.Scale(ctx, nodes) }
	}
	if peak > 0 {
		steps = append(steps, night.Step{Phase: night.Growing, Do: scale(peak)})
	}
	if kill {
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
	used, err := machineCPU()
	if err == nil {
		sample.CPU.Machine = used
	}
	if s.watcher != nil {
		return s.watcher.observe(ctx, sample)
	}
	return nil
}
