package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/member"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAllNodesToldToStopStopTheClusterCleanly(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		for _, gap := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprint(nodes, " nodes, ", gap, " apart"), func(t *testing.T) {
				simulate(t, nodes, func(w *world) {
					var quits sync.WaitGroup
					for _, name := range w.Names(simcluster.AllNodes) {
						if time.Sleep(gap); w.config().Run != config.Running && gap > 0 {
							w.Errorf("the cluster stops although %s was not told to", name)
						}
						n := must(w.Node(name))
						quits.Go(func() {
							if err := n.Quit(w.ctx); err != nil {
								w.Errorf("node %s: %v", name, err)
							}
						})
					}
					began := time.Now()
					if quits.Wait(); w.config().Run != config.Stopped || time.Since(began) > 20*time.Second {
						w.Errorf("after %v the cluster is %v", time.Since(began), w.config().Run)
					}
				})
			})
		}
	}
}

func TestADrainThatIsCutShortOutlastsARebootOnlyIfAnOperatorAskedForIt(t *testing.T) {
	simulate(t, 6, func(w *world) {
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 300 * time.Millisecond, MaxLatency: 301 * time.Millisecond})
		for _, dir := range w.dirs { // so that no drain ends before a flush
			must(w.client.Create(w.ctx, fsop.User{}, fsop.Create{Dir: dir, Name: "f", Mode: syscall.S_IFREG}))
		}
		ctx, cancel := context.WithCancel(w.ctx)
		var leaving sync.WaitGroup
		signalled := must(w.Node("n3"))
		awaitLeaving := func(name ident.NodeName) {
			for n := w.config().NodeByName(name); n != nil && !n.Leaving; {
				n = w.config().NodeByName(name)
			}
		}
		leaving.Go(func() { _ = w.Admin().Drain(ctx, nil, "n4") })
		awaitLeaving("n4")
		leaving.Go(func() { _ = signalled.Quit(ctx) })
		awaitLeaving("n3") // last, since its drain must not end before the kill
		cancel()
		w.Kill(simcluster.AllNodes)
		leaving.Wait()

		w.Start(simcluster.AllNodes)
		time.Sleep(time.Minute)
		if c := w.config(); c.NodeByName("n3") == nil || !c.NodeByName("n3").InService() || c.NodeByName("n4") != nil {
			w.Errorf("n3 had only got a signal, and n4 was drained, but the nodes are %+v", c.Nodes)
		}
	})
}

func TestAllNodesToldToRestartTakeTurns(t *testing.T) {
	simulate(t, 3, func(w *world) {
		stall := w.longestStall(func() {
			var restarts sync.WaitGroup
			for _, name := range w.Names(simcluster.AllNodes) {
				n := must(w.Node(name))
				restarts.Go(func() {
					if err := n.RestartInTurn(w.ctx); !errors.Is(err, node.ErrRestart) {
						w.Errorf("node %s: %v", name, err)
					}
					time.Sleep(time.Second)
					w.Start(simcluster.Target(name))
				})
			}
			restarts.Wait()
			check(w.T, w.AwaitSettled(w.ctx))
		})
		if stall > time.Second {
			w.Errorf("a call took %v", stall)
		}
	})
}

func TestLastZoneThatIsToldToStopKeepsItsJournal(t *testing.T) {
	simulate(t, 3, func(w *world) {
		check(w.T, must(w.Node("n0")).Quit(w.ctx))
		w.Kill("n1")
		if err := must(w.Node("n2")).Quit(w.ctx); !errors.Is(err, member.ErrAlone) {
			w.Errorf("the last node ended with %v", err)
		}
	})
}

func TestATreeThatGivesErrorsIsNotHealthy(t *testing.T) {
	simulate(t, 3, func(w *world) {
		check(w.T, w.Stop(w.ctx))
		whole := w.copyBucket()
		objects, _, err := whole.List(w.ctx, "", "")
		check(w.T, err)
		w.Start(simcluster.AllNodes)
		check(w.T, w.AwaitSettled(w.ctx))
		w.Kill(simcluster.AllNodes) // so that no cache has the root
		var keys []string
		for _, object := range objects {
			if strings.Contains(object.Key, "-0000/") {
				keys = append(keys, object.Key)
			}
		}
		check(w.T, w.Bucket.Delete(w.ctx, keys))
		w.Start(simcluster.AllNodes)
		time.Sleep(15 * time.Second)

		if w.Admin().TryRoot(w.ctx) == nil {
			w.Fatal("the root can be read without its runs")
		}
		if status := w.status(); status.Healthy || !strings.Contains(fmt.Sprint(status.Problems), "programs may get EIO") {
			w.Errorf("the root gives errors, and the status is %+v", status)
		}
		for _, key := range keys {
			data, _, err := whole.Get(w.ctx, key, bucket.Range{})
			check(w.T, err)
			must(w.Bucket.Put(w.ctx, key, data, bucket.Always))
		}
		time.Sleep(time.Minute)
		if check(w.T, w.Admin().TryRoot(w.ctx)); !w.status().Healthy {
			w.Errorf("the runs are back, and the status says %q", w.status().Problems)
		}
	})
}
