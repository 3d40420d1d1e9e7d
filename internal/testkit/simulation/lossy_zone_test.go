package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// betweenZones calls set for each way between some nodes and all other hosts.
func (w world) betweenZones(lossy []ident.NodeName, set func(from, to string, oneIn uint32), oneIn uint32) {
	for _, other := range append(w.Names(simcluster.AllNodes), "writer", "reader") {
		for _, name := range lossy {
			if !slices.Contains(lossy, other) {
				set(string(name), string(other), oneIn)
				set(string(other), string(name), oneIn)
			}
		}
	}
}

// The first zone has the planner.
func TestAZoneThatLosesPacketsIsRelievedAndNoOther(t *testing.T) {
	t.Parallel()
	for _, zone := range []simcluster.Target{"zone-a", "zone-b"} {
		inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
			traffic, lossy := w.startTraffic(), w.Names(zone)
			defer traffic.stop()
			w.betweenZones(lossy, w.Net.SetLinkStalls, 5)
			if longest := traffic.longestIn(12 * time.Second); longest > 10*time.Second {
				w.Errorf("as %s began to lose packets, a call took %v", zone, longest)
			}
			w.wantNoShardOn(lossy...)
			if longest := traffic.longestIn(12 * time.Second); longest > time.Second {
				w.Errorf("with %s relieved, a call took %v", zone, longest)
			}
			for _, n := range w.config().Nodes {
				if blamed := n.Fault != config.Sound || !n.InService(); blamed != slices.Contains(lossy, n.Name) {
					w.Errorf("%s loses packets, and there is this node: %+v", zone, n)
				}
			}
		})
	}
}

// No call is late here, so only the counts of packets show the loss.
func TestAZoneComesBackOnceItLosesNoPackets(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
		lossy := w.Names("zone-c")
		w.betweenZones(lossy, w.Net.SetLinkLoss, 4)
		time.Sleep(30 * time.Second)
		w.wantNoShardOn(lossy...)
		w.wantProblem(string(lossy[0]), "lost")
		w.betweenZones(lossy, w.Net.SetLinkLoss, 1<<30)
		w.must(w.AwaitSettled(w.ctx))
	})
}

func TestLossesThatAllZonesShareAreBlamedOnNone(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
		w.betweenZones(w.Names("zone-a"), w.Net.SetLinkLoss, 8)
		w.betweenZones(w.Names("zone-b"), w.Net.SetLinkLoss, 4)
		time.Sleep(20 * time.Second)
		w.wantNoneBlamed()
	})
}

func TestAMomentOfLossesCostsNoNodeItsPlace(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
		for range 3 {
			w.betweenZones(w.Names("n1"), w.Net.SetLinkLoss, 2)
			time.Sleep(1600 * time.Millisecond)
			w.betweenZones(w.Names("n1"), w.Net.SetLinkLoss, 1<<30)
			time.Sleep(5100 * time.Millisecond)
		}
		w.wantNoneBlamed()
	})
}
