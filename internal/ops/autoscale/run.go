package autoscale

import (
	"context"
	"log/slog"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// ResizeTimeout ends one attempt, so that a drain which cannot finish does not keep the cluster from growing.
const ResizeTimeout = 5 * time.Minute

// Fleet is the machines that run the nodes.
type Fleet interface {
	// Inherited counts the nodes that an earlier process may have asked for, and of which Resize has yet to take charge.
	Inherited(*admin.Status) int
	// Resize works towards that many nodes. It is called at every round, also with the size that it has reached.
	Resize(ctx context.Context, status *admin.Status, size int) error
	// Wait returns once all that Resize has begun is over.
	Wait()
}

// Options configures Run.
type Options struct {
	Policy Policy
	Fleet  Fleet
	Status func(context.Context) (*admin.Status, error)
	Every  time.Duration // between readings
	Log    *slog.Logger
}

// Run sizes the fleet until ctx ends. It fails only if its first reading does, since its settings are then the likely cause.
func Run(ctx context.Context, o Options) error {
	status, err := o.Status(ctx)
	if err != nil {
		return err
	}
	defer o.Fleet.Wait()
	size := o.Fleet.Inherited(status)
	decider := NewDecider(o.Policy, size)
	o.Log.Info("following the cluster", "cluster", status.Cluster, "nodes", size)
	for {
		if err != nil || status.State != config.Running.String() { // a cluster that is being stopped needs no machines
			decider.Forget()
		} else {
			decider.raiseTo(o.Fleet.Inherited(status))
			if next := decider.Decide(time.Now(), float64(status.Load), status.Healthy); next != size {
				o.Log.Info("resizing", "from", size, "to", next, "load", status.Load)
				size = next
			}
			err = o.Fleet.Resize(ctx, status, size)
		}
		if err != nil && ctx.Err() == nil {
			o.Log.Warn("will try again", "error", err)
		}
		if clock.Sleep(ctx, o.Every) != nil {
			return nil
		}
		status, err = o.Status(ctx)
	}
}
