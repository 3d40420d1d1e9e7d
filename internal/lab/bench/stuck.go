package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// stuckAfter lets an interrupted run wait out a failover, and end its load processes.
const stuckAfter = 15 * time.Second

// unlessStuck runs a workload, but does not wait for an interrupted one whose calls hang. Nothing can cancel a call on a mount.
func (s *site) unlessStuck(ctx context.Context, run func(*site) error) error {
	ended := make(chan error, 1)
	go func() { ended <- run(s) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	for {
		before := s.removed.Load()
		select {
		case err := <-ended:
			return err
		case <-time.After(stuckAfter):
		}
		if s.removed.Load() == before {
			return fmt.Errorf("%w while its calls hang, so the run's folder may be left", errInterrupted)
		}
	}
}

// countingRemovals shows that the removal of a run's folder is getting on.
type countingRemovals struct {
	target.FS
	removed *atomic.Int64
}

func (c countingRemovals) Remove(name string) error {
	defer c.removed.Add(1)
	return c.FS.Remove(name)
}

// List counts too, since a large tree is listed whole before anything is removed.
func (c countingRemovals) List(dir string) ([]target.Entry, error) {
	defer c.removed.Add(1)
	return c.FS.List(dir)
}

func (c countingRemovals) String() string { return fmt.Sprint(c.FS) }
