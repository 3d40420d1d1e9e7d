package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// unservedWithin counts the shards that have two copies among the nodes, and those of them whose newest segment has not started there.
func (w world) unservedWithin(before *config.Config, names []string) (unserved, of int) {
	now := w.config()
	for i := range before.Shards {
		copies := 0
		for _, r := range before.Shards[i].Newest().Replicas {
			if slices.Contains(names, string(before.NodeByVolume(r.Volume).Name)) {
				copies++
			}
		}
		if copies < config.CommitZones {
			continue
		}
		newest := now.Shards[i].Newest()
		if owner := now.NodeByBoot(newest.Owner); !newest.Started || owner == nil || !slices.Contains(names, string(owner.Name)) {
			unserved++
		}
		of++
	}
	return unserved, of
}

// Both sides of a cut reach the bucket. The larger keeps its shards, the two do not duel, and the smaller may then die.
func TestOneSideOfACutPlans(t *testing.T) {
	t.Parallel()
	for _, small := range [][]string{{"n6", "n4"}, {"n0", "n1"}, {"n0", "n4", "n8"}, {"n0", "n3", "n1"}} {
		for seed := range uint64(3) {
			for _, end := range []string{"healed", "killed"} {
				t.Run(fmt.Sprint(small, seed, end), func(t *testing.T) {
					t.Parallel()
					withRoomyJournals(t, simcluster.Options{Seed: seed, Nodes: 9, Shards: 36}, func(w world) {
						var large []string
						for _, name := range w.Names(simcluster.AllNodes) {
							if !slices.Contains(small, string(name)) {
								large = append(large, string(name))
							}
						}
						before := w.config()
						w.Net.Partition(small, large)
						time.Sleep(10 * time.Second)
						unserved, of := w.unservedWithin(before, large)
						epoch := w.config().Epoch
						time.Sleep(20 * time.Second)
						if epochs := w.configurationsAfter(epoch); unserved > 0 || epochs > 5 {
							w.Errorf("10 s into the cut %d of the large side's %d shards are unserved, and %d epochs follow in 20 s", unserved, of, epochs)
						}
						if end == "healed" {
							w.Net.HealAll()
							w.must(w.AwaitSettled(w.ctx))
							return
						}
						for _, name := range small {
							w.Kill(simcluster.Target(name))
						}
						time.Sleep(15 * time.Second)
						if unserved, of := w.unservedWithin(before, large); unserved > 0 {
							w.Errorf("with the small side dead, %d of the large side's %d shards are unserved", unserved, of)
						}
					})
				})
			}
		}
	}
}

// The joiners reach the bucket and each other, as in a wrong security group, and are then terminated.
func TestJoinersThatReachOnlyEachOtherTakeNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
		load := w.startTraffic()
		defer load.stop()
		before := w.config()
		w.Net.Partition([]string{"n6", "n7"}, w.nodesBut(""))
		w.Grow(8)
		longest := load.longestIn(40 * time.Second)
		if w.config().NodeByName("n6") == nil || w.config().NodeByName("n7") == nil {
			w.Fatal("they have not joined")
		}
		w.Kill("n6")
		w.Kill("n7")
		if longest = max(longest, load.longestIn(5*time.Second)); longest > time.Second {
			w.Errorf("a call took %v", longest)
		}
		for i, shard := range w.config().Shards {
			if shard.Newest().Epoch != before.Shards[i].Newest().Epoch {
				w.Errorf("shard %d has moved", i)
			}
		}
	})
}

// The planner hears no other watcher, so nobody relays to it.
func TestAHalfCutPlannerTakesOnlyItselfOut(t *testing.T) {
	t.Parallel()
	for name, unheard := range map[string]func(watchers, others []string) []string{
		"it hears one node":             func(watchers, others []string) []string { return append(watchers, others[1:]...) },
		"it hears all but two watchers": func(watchers, _ []string) []string { return watchers },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 1, Nodes: 9, Shards: 18}, func(w world) {
				time.Sleep(3 * time.Second)
				nodes := w.config().BySeniority()
				culprit := nodes[0]
				var watchers, others, mates []string
				for i, n := range nodes[1:] {
					switch {
					case n.Zone == culprit.Zone:
						mates = append(mates, string(n.Name))
					case slices.ContainsFunc(nodes[:i+1], func(senior config.Node) bool { return senior.Zone == n.Zone }):
						others = append(others, string(n.Name))
					default:
						watchers = append(watchers, string(n.Name))
					}
				}
				w.Net.Partition([]string{string(culprit.Name)}, unheard(watchers, append(others, mates...)))
				time.Sleep(15 * time.Second)
				for _, n := range w.config().Nodes {
					if sound := n.InService() && n.Strikes == 0; sound == (n.Name == culprit.Name) {
						w.Errorf("%s is half cut, and %s is %v with %d strikes", culprit.Name, n.Name, n.State, n.Strikes)
					}
				}
			})
		})
	}
}

func TestStatusNamesTheNodesThatAShardWaitsFor(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 1}, func(w world) {
		c := w.config()
		var names []string
		for _, r := range c.Shards[0].Newest().Replicas[:2] { // the first is the owner's
			names = append(names, string(c.NodeByVolume(r.Volume).Name))
			w.Kill(simcluster.Target(c.NodeByVolume(r.Volume).Name))
		}
		slices.Sort(names)
		time.Sleep(10 * time.Second)
		want := fmt.Sprintf("shard 0: waiting for node %s or node %s to answer", names[0], names[1])
		if waits := w.status().Waiting; len(waits) != 1 || !strings.HasPrefix(waits[0], want) {
			w.Errorf("status waits for %q", waits)
		}
	})
}

// The last node answers, though it is in touch with nobody. To declare it lost would destroy the only copies.
func TestStatusNeverWaitsForANodeThatAnswers(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 3}, func(w world) {
		for _, zone := range []simcluster.Target{"zone-b", "zone-c"} {
			w.must(w.Destroy(w.ctx, zone))
			time.Sleep(15 * time.Second)
		}
		if status := w.status(); status.UnservedShards != 3 || strings.Contains(fmt.Sprint(status.Waiting), "node n0") {
			w.Errorf("%d shards are unserved, and status waits for %q", status.UnservedShards, status.Waiting)
		}
	})
}

// Zone c is marked Down, so either of the two others could seal every shard. Then zone a dies as c comes back, and one node
// of b has died too. The side that is left weighs no more than the dead one.
func TestTwoSoundZonesYieldToNoDeadOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) { // the volumes' ids break the tie
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, together), func(t *testing.T) {
				t.Parallel()
				inWorld(t, simcluster.Options{Seed: seed, Nodes: 6, Shards: 6}, func(w world) {
					if !together {
						w.Kill("n4")
					}
					w.Cut("zone-c")
					time.Sleep(10 * time.Second)
					before := w.config()
					w.Kill("n4")
					w.Kill("zone-a")
					w.Heal("zone-c")
					time.Sleep(12 * time.Second)
					now, left := w.config(), before.NodeByName("n1").Volume
					for i := range before.Shards {
						if newest := now.Shards[i].Newest(); before.Shards[i].Newest().Replica(left) != nil &&
							(!newest.Started || newest.Epoch <= before.Epoch) {
							w.Errorf("shard %d has not been taken over", i)
						}
					}
				})
			})
		}
	}
}

// The heavier side has marked the lighter Down, and then dies.
func TestTheLighterSidePlansOnceTheOtherIsDead(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 9, Shards: 36}, func(w world) {
		small, large := []string{"n4", "n6"}, []string{"n0", "n1", "n2", "n3", "n5", "n7", "n8"}
		w.Net.Partition(small, large)
		time.Sleep(10 * time.Second)
		before := w.config()
		for _, name := range large {
			w.Kill(simcluster.Target(name))
		}
		time.Sleep(20 * time.Second)
		if unserved, of := w.unservedWithin(before, small); unserved > 0 || w.config().NodeByName("n4").State == config.Down {
			w.Errorf("%d of the %d shards that could be are not served, and the nodes are %+v", unserved, of, w.config().Nodes)
		}
	})
}

// configurationsAfter counts one that stands for two epochs once.
func (w world) configurationsAfter(epoch ident.Epoch) int {
	c := w.config()
	return len(slices.Compact(c.Writes[max(0, len(c.Writes)-int(c.Epoch-epoch)):]))
}
