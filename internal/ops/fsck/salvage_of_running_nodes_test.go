package fsck_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// salvageAsTheCommandDoes follows `shoal salvage --accept-loss`.
func salvageAsTheCommandDoes(w *world) error {
	cluster := w.Admin()
	o := salvage.Options{Bucket: w.Bucket, Random: ident.SeededRandom(1), Cluster: w.Credential(creds.Admin).Cluster()}
	switch running, err := cluster.AnyRunning(w.ctx); {
	case errors.Is(err, config.ErrMissing):
		if err := cluster.ReplaceConfiguration(w.ctx); !errors.Is(err, admin.ErrNoNode) {
			return err
		}
	case err != nil:
		return err
	case running:
		o.Client = cluster.Client
	}
	plan, err := o.Examine(w.ctx)
	if err != nil {
		return err
	}
	return plan.Apply(w.ctx)
}

// The salvage looks for running nodes by their watermarks. Only a planner writes those, and there is none in just the
// two cases that call for a salvage.
func TestASalvageGivesUpNoJournalOfARunningNodeThatIsNotPlanning(t *testing.T) {
	for name, c := range map[string]struct {
		strike    func(*world)
		survivors []string
	}{
		"one zone is left": {func(w *world) {
			w.Wipe("n0")
			w.Wipe("n1")
			w.must(errors.Join(w.Destroy(w.ctx, "n0"), w.Destroy(w.ctx, "n1")))
		}, []string{"n2"}},
		"the configuration is deleted": {func(w *world) {
			w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		}, []string{"n0", "n1", "n2"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 74, Shards: 2}, func(w *world) {
				w.must(w.Admin().Flush(w.ctx, nil))
				w.put(ident.Root, "frame", 1000)
				time.Sleep(time.Second)
				c.strike(w)
				time.Sleep(45 * time.Second)

				// The operator's machine misses the nodes for 4 s, just as the command begins. They reach the bucket throughout.
				w.Net.Partition([]string{"operator"}, c.survivors)
				time.AfterFunc(4*time.Second, w.Net.HealAll)
				err := salvageAsTheCommandDoes(w)
				time.Sleep(10 * time.Second)
				for _, name := range c.survivors {
					if exited, why := w.Exited(ident.NodeName(name)); exited {
						w.Errorf("node %s, which had the frame, has been given up. It exited with: %v", name, why)
					}
				}
				if err != nil { // it has refused, and the operator repeats it
					w.must(salvageAsTheCommandDoes(w))
				}
				for _, name := range w.Names(simcluster.AllNodes) {
					if exited, _ := w.Exited(name); exited {
						w.Wipe(simcluster.Target(name))
					}
				}
				w.startAll()
				if frame := w.inoOf(ident.Root, "frame"); frame == 0 {
					w.Error("the frame is lost, though a running node had it")
				} else {
					w.expect(frame, contents("frame", 1000))
				}
			})
		})
	}
}

// The autoscaler announces the machines that it tries to replace. A salvage then marks the tree as cleanly stopped, and
// says "Start nodes with empty journal folders". Those nodes must start the cluster.
func TestNodesStartTheClusterAfterASalvageThoughTheAutoscalerHadAnnouncedThem(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 2}, func(w *world) {
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Wipe(simcluster.AllNodes)
		time.Sleep(5 * time.Minute)
		w.must(w.Admin().Expect(w.ctx, w.Names(simcluster.AllNodes)...))
		w.must(salvageAsTheCommandDoes(w))

		w.Start(simcluster.AllNodes)
		time.Sleep(5 * time.Minute)
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); !status.Serving {
			w.Errorf("five minutes after every node was started, the cluster is %s, and the status says %q", status.State, status.Problems)
		}
	})
}

// The nodes' whole network is cut from the bucket and from the operator, who takes them for dead and salvages. What they
// acknowledge meanwhile is given up. But once the link is back they must delete nothing that the salvaged tree rests on.
func TestNodesThatOutliveASalvageDeleteNothingThatItKept(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: seed, Shards: 1}, func(w *world) {
				texture := w.put(ident.Root, "texture", 1000)
				w.must(w.Admin().Flush(w.ctx, nil))
				w.CutBucket(simcluster.AllNodes)
				w.write(texture, 0, contents("republished", 1000)) // which the salvage gives up
				w.Net.Partition([]string{"operator"}, []string{"n0", "n1", "n2"})
				time.Sleep(5 * time.Minute)
				if salvageAsTheCommandDoes(w) != nil {
					return // a refusal will do
				}
				time.Sleep(time.Duration(seed) * 700 * time.Millisecond)

				w.HealBucket(simcluster.AllNodes)
				w.Net.HealAll()
				time.Sleep(time.Minute)
				w.Wipe(simcluster.AllNodes)
				w.Start(simcluster.AllNodes)
				time.Sleep(time.Minute)
				status, err := w.Admin().Status(w.ctx)
				if w.must(err); !status.Serving {
					w.Fatalf("the salvaged tree cannot be served: %q", status.Waiting)
				}
				w.reconnect()
				w.expect(texture, contents("texture", 1000))
				w.expectHarm()
			})
		})
	}
}
