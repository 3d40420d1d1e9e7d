package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The far workers are 30 ms from every node alike, and no node has any fault.
func TestFarWorkersPutNoSoundNodeOnProbation(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodes, workers, far int }{{18, 2, 2}, {6, 24, 8}} {
		t.Run(fmt.Sprintf("%d of %d workers, and %d nodes", test.far, test.workers, test.nodes), func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 1, Nodes: test.nodes, Shards: test.nodes}, func(w world) {
				ctx, cancel := context.WithCancel(w.ctx)
				var workers sync.WaitGroup
				defer workers.Wait()
				defer cancel()
				for i := range test.workers {
					name := fmt.Sprint("w", i)
					for _, n := range w.Names(simcluster.AllNodes) {
						if i < test.far {
							w.Net.SetLinkDelay(name, string(n), 15*time.Millisecond, 15*time.Millisecond)
							w.Net.SetLinkDelay(string(n), name, 15*time.Millisecond, 15*time.Millisecond)
						}
					}
					worker := w.client(name)
					f := w.newFile(worker, ident.Root, name, 1)
					workers.Go(func() {
						for clock.Sleep(ctx, 200*time.Millisecond) == nil {
							_ = f.append(ctx, worker, 1) // it fails only at the end
						}
					})
				}
				time.Sleep(time.Minute)
				var blamed, out []ident.NodeName
				for _, n := range w.config().Nodes {
					if n.Strikes > 0 {
						blamed = append(blamed, n.Name)
					}
					if n.State != config.Active {
						out = append(out, n.Name)
					}
				}
				if len(blamed) > 0 {
					w.Errorf("within a minute %v were relieved, and %v are out of service now", blamed, out)
				}
			})
		})
	}
}
