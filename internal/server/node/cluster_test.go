package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// world is a simulated cluster of real nodes, with a client and a directory on each shard.
type world struct {
	*testing.T
	*simcluster.Cluster
	ctx    context.Context
	client *fsclient.Client
	dirs   map[ident.Shard]ident.Ino
}

func simulate(t *testing.T, nodes int, test func(w *world)) {
	const shards = 12
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		log := slog.New(slog.NewTextHandler(t.Output(), nil))
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: nodes, Shards: shards, Log: log})
		check(t, err)
		defer cluster.Close()
		w := &world{T: t, Cluster: cluster, ctx: ctx, dirs: map[ident.Shard]ident.Ino{}}
		w.client, err = cluster.Client(ctx, "client", "a")
		check(t, err)
		for i := 0; len(w.dirs) < shards; i++ {
			dir, err := w.client.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("d", i), Mode: syscall.S_IFDIR | 0o755})
			check(t, err)
			w.dirs[dir.Ino.Shard()] = dir.Ino
		}
		test(w)
	})
}

func (w *world) status() *admin.Status {
	w.Helper()
	status, err := w.Admin().Status(w.ctx)
	check(w.T, err)
	return status
}

func TestOpsOutliveTheirOwners(t *testing.T) {
	simulate(t, 6, func(w *world) {
		time.Sleep(2 * time.Second)
		before := w.status().Ops
		for _, dir := range w.dirs {
			_, err := w.client.Create(w.ctx, fsop.User{}, fsop.Create{Dir: dir, Name: "f", Mode: syscall.S_IFREG})
			check(w.T, err)
		}
		check(w.T, w.Scale(w.ctx, 3))
		if gained := int(w.status().Ops - before); gained != len(w.dirs) {
			w.Errorf("%d creates and a shrink added %d operations", len(w.dirs), gained)
		}
	})
}

// longestStall runs a step while a file keeps moving between each shard and another, and returns the longest call.
func (w *world) longestStall(step func()) (longest time.Duration) {
	w.Helper()
	over := make(chan struct{})
	slowest := make([]time.Duration, len(w.dirs))
	var load sync.WaitGroup
	for shard, dir := range w.dirs {
		move := fsop.Rename{Dir: dir, NewDir: w.dirs[(shard+5)%ident.Shard(len(w.dirs))], Name: fmt.Sprint("from", shard)}
		move.NewName = move.Name
		_, err := w.client.Create(w.ctx, fsop.User{}, fsop.Create{Dir: dir, Name: move.Name, Mode: syscall.S_IFREG})
		check(w.T, err)
		load.Go(func() {
			for {
				began := time.Now()
				ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
				err := w.client.Rename(ctx, fsop.User{}, move)
				if cancel(); err != nil {
					w.Errorf("shard %d: %v", shard, err)
					return
				}
				slowest[shard] = max(slowest[shard], time.Since(began))
				move.Dir, move.NewDir = move.NewDir, move.Dir
				select {
				case <-over:
					return
				case <-time.After(300 * time.Millisecond):
				}
			}
		})
	}
	func() {
		defer load.Wait()
		defer close(over)
		time.Sleep(time.Second)
		step()
	}()
	w.Logf("the longest call took %v", slices.Max(slowest))
	return slices.Max(slowest)
}

func (w *world) config() *config.Config {
	w.Helper()
	current, err := admin.Config(w.ctx, w.Bucket)
	check(w.T, err)
	return current
}

func (w *world) inState(state config.NodeState) (names []string) {
	for _, n := range w.config().Nodes {
		if n.State == state {
			names = append(names, string(n.Name))
		}
	}
	slices.Sort(names)
	return names
}

// watchers returns the senior node of each zone, and the rest.
func (w *world) watchers() (watchers, rest []string) {
	seen := map[ident.Zone]bool{}
	for _, n := range w.config().BySeniority() {
		if seen[n.Zone] {
			rest = append(rest, string(n.Name))
		} else {
			watchers, seen[n.Zone] = append(watchers, string(n.Name)), true
		}
	}
	return watchers, rest
}

func TestPartialPartition(t *testing.T) {
	for name, cut := range map[string]func(w *world, watchers, rest []string) (shunned int){
		"a node reaches only the watchers": func(w *world, _, rest []string) int {
			w.Net.Partition(rest[:1], rest[1:])
			return 1
		},
		"a node's packets reach only the watchers": func(w *world, _, rest []string) int {
			for _, other := range rest[1:] {
				w.Net.Cut(rest[0], other)
			}
			return 1
		},
		"one link": func(w *world, _, rest []string) int {
			w.Net.Partition(rest[:1], rest[4:5])
			return 1
		},
		"two islands": func(w *world, _, rest []string) int {
			w.Net.Partition(rest[:2], rest[2:])
			return 2
		},
		"a watcher reaches only the watchers": func(w *world, watchers, rest []string) int {
			w.Net.Partition(watchers[2:], rest)
			return 1
		},
		"two zones": func(w *world, _, _ []string) int {
			w.Net.Partition([]string{"n1", "n4", "n7"}, []string{"n2", "n5", "n8"})
			return 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 9, func(w *world) {
				stall := w.longestStall(func() {
					watchers, rest := w.watchers()
					shunned := cut(w, watchers, rest)
					time.Sleep(10 * time.Second)
					if down := w.inState(config.Down); len(down) != shunned {
						w.Errorf("%v are down, and %d would do", down, shunned)
					}
					before := w.config()
					time.Sleep(10 * time.Second)
					if after := w.config(); !slices.Equal(after.Nodes, before.Nodes) || !maps.Equal(planner.Holdings(after), planner.Holdings(before)) {
						w.Errorf("the cluster still changes, at epochs %d to %d", before.Epoch, after.Epoch)
					}
					if problems := strings.Join(w.status().Problems, "\n"); !strings.Contains(problems, "check the network") {
						w.Errorf("the status says only %q", problems)
					}
					w.Net.HealAll()
					check(w.T, w.AwaitSettled(w.ctx))
				})
				if stall > 4500*time.Millisecond {
					w.Errorf("a call took %v", stall)
				}
			})
		})
	}
}

func TestJoinerThatReachesOnlyTheWatchers(t *testing.T) {
	simulate(t, 9, func(w *world) {
		stall := w.longestStall(func() {
			_, rest := w.watchers()
			w.Net.Partition([]string{"n9"}, rest)
			w.Grow(10)
			time.Sleep(15 * time.Second)
		})
		down, joining := w.inState(config.Down), w.inState(config.Joining)
		if stall > 100*time.Millisecond || len(down) > 0 || !slices.Equal(joining, []string{"n9"}) {
			w.Errorf("a call took %v, %v are down, and %v are on probation", stall, down, joining)
		}
	})
}

func TestOwnerIsNotBlamedForItsReplicas(t *testing.T) {
	for _, milliseconds := range []int{1500, 1900, 5000} {
		away := time.Duration(milliseconds) * time.Millisecond
		t.Run(away.String(), func(t *testing.T) {
			simulate(t, 9, func(w *world) {
				before := w.config()
				segment := before.Shards[0].Newest()
				var replicas []simcluster.Target
				for _, replica := range segment.Replicas {
					if replica.Boot != segment.Owner {
						replicas = append(replicas, simcluster.Target(before.NodeByBoot(replica.Boot).Name))
					}
				}
				w.longestStall(func() {
					w.Cut(replicas[0])
					w.Cut(replicas[1])
					time.Sleep(away)
					w.Heal(replicas[0])
					w.Heal(replicas[1])
					time.Sleep(10 * time.Second)
				})
				for _, n := range w.config().Nodes {
					if !slices.Contains(replicas, simcluster.Target(n.Name)) && n != *before.NodeByName(n.Name) {
						w.Errorf("%v were away, and %s is now %+v", replicas, n.Name, n)
					}
				}
			})
		})
	}
}

func TestRollingRestart(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			simulate(t, nodes, func(w *world) {
				before := w.config()
				stall := w.longestStall(func() {
					for _, n := range before.Nodes {
						running, err := w.Node(n.Name)
						check(w.T, err)
						if err := running.Restart(w.ctx); !errors.Is(err, node.ErrRestart) {
							w.Fatalf("restarting %s: %v", n.Name, err)
						}
						time.Sleep(3 * time.Second)
						if w.config().NodeByVolume(n.Volume) == nil {
							w.Errorf("%s has given up its volume", n.Name)
						}
						w.Start(simcluster.Target(n.Name))
						check(w.T, w.AwaitSettled(w.ctx))
					}
				})
				if stall > time.Second {
					w.Errorf("a call took %v", stall)
				}
			})
		})
	}
}

func TestLostSparesTheReplacement(t *testing.T) {
	for name, lostFirst := range map[string]bool{"declared, then replaced": true, "replaced, then declared": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(w *world) {
				old := *w.config().NodeByName("n1")
				if w.Wipe("n1"); lostFirst {
					lost, _, err := admin.LostOnce(w.ctx, w.Bucket, "n1")
					if check(w.T, err); !slices.Equal(lost, []ident.Volume{old.Volume}) {
						w.Errorf("lost %v", lost)
					}
				}
				w.Start("n1")
				_, err := w.Node("n1")
				check(w.T, err)
				replacement := *w.config().NodeByName("n1")
				var spared *config.Node
				for range 3 {
					_, spared, err = admin.LostOnce(w.ctx, w.Bucket, "n1")
					check(w.T, err)
					check(w.T, w.AwaitSettled(w.ctx))
				}
				if spared == nil || slices.Contains(w.config().Lost, replacement.Volume) {
					w.Fatalf("the replacement was not spared: %v are lost", w.config().Lost)
				}
				w.Wipe("n1")
				for range 2 {
					_, _, err = admin.LostOnce(w.ctx, w.Bucket, replacement.VolumeName())
					if check(w.T, err); !slices.Contains(w.config().Lost, replacement.Volume) {
						w.Error("the volume's own name did not lose it")
					}
				}
			})
		})
	}
}
