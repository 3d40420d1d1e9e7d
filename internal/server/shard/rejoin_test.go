package shard_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A supervisor starts the node again before the operator has seen that it left. The node then waits, since its name is barred.
func TestDrainOutlastsARejoin(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 20, Nodes: 4}, func(w world) {
		restarted := false
		awaitExit := func() {
			for exited := false; !exited; exited, _ = w.Exited("n3") {
				time.Sleep(100 * time.Millisecond)
			}
		}
		for try := 0; !restarted && try < 20; try++ {
			if try > 0 { // the drain had ended by the operator's first look
				awaitExit()
				w.must(w.Admin().Undrain(w.ctx, "n3"))
				w.Start("n3")
				w.must(w.AwaitSettled(w.ctx))
			}
			w.must(w.Admin().Drain(w.ctx, func(now admin.DrainProgress) {
				if restarted || now.Nodes == 0 {
					return
				}
				awaitExit()
				w.Start("n3")
				time.Sleep(10 * time.Second) // in which it would join, if it might
				restarted = true
			}, "n3"))
		}
		time.Sleep(time.Minute)
		if exited, err := w.Exited("n3"); exited {
			w.Errorf("the node has not kept trying to join, but has exited with the error %v", err)
		}
		current, err := admin.Config(w.ctx, w.Bucket)
		if w.must(err); !restarted || current.NodeByName("n3") != nil {
			w.Errorf("restarted is %v, and the drain has left %+v", restarted, current.NodeByName("n3"))
		}
	})
}
