package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// loseJumboFrames is a path that takes a little less than the machines send. Heartbeats and reports pass, and data does not.
func (w world) loseJumboFrames(target simcluster.Target) (mend func()) {
	set := func(most int) {
		for _, name := range w.Names(target) {
			w.Net.SetMTU(string(name), most, most)
		}
	}
	set(8900)
	return func() { set(0) }
}

// startTileWrites writes 20 KiB each second to a file in each of many folders.
func (w world) startTileWrites() *traffic {
	writer := w.client("writer")
	ctx, cancel := context.WithCancel(w.ctx)
	var lanes sync.WaitGroup
	load := &traffic{running: map[int]time.Time{}, stop: func() { cancel(); lanes.Wait() }}
	for lane := range 64 {
		f := w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(lane), syscall.S_IFDIR), "f", 1)
		lanes.Go(func() {
			open := writer.Open(f.ino)
			defer open.Close()
			for clock.Sleep(ctx, time.Second+time.Duration(lane)*time.Millisecond) == nil {
				done := load.time(lane)
				_, _ = open.Write(ctx, root, make([]byte, 20<<10), 0) // it fails only at the end
				done()
			}
		})
	}
	return load
}

// In each case two zones are left whose nodes carry data and reach each other and the client.
func TestANodeThatCarriesNoDataIsRelievedHoweverManyAreOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes  int
		before func(w world)
		faulty simcluster.Target
	}{
		"the largest zone of seven nodes":      {7, func(world) {}, "zone-a"},
		"a zone, while one other node is down": {9, func(w world) { w.Kill("n0") }, "zone-b"},
		"one node, while two are out for disks that take 40 ms": {6, func(w world) {
			w.Disk("n2").SetLatency(40 * time.Millisecond)
			w.Disk("n3").SetLatency(40 * time.Millisecond)
		}, "n4"},
		"one node, while another zone is 12 ms away": {6, func(w world) {
			for _, far := range []string{"n2", "n5"} {
				for _, near := range []string{"n0", "n1", "n3", "n4"} {
					w.Net.SetLinkDelay(far, near, 6*time.Millisecond, 6*time.Millisecond)
					w.Net.SetLinkDelay(near, far, 6*time.Millisecond, 6*time.Millisecond)
				}
			}
		}, "n4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withRoomyJournals(t, simcluster.Options{Seed: 1, Nodes: test.nodes, Shards: 14}, func(w world) {
				load := w.startTileWrites()
				defer load.stop()
				test.before(w)
				load.longestIn(20 * time.Second)
				defer w.loseJumboFrames(test.faulty)()
				load.longestIn(30 * time.Second)
				if longest := load.longestIn(15 * time.Second); longest > 10*time.Second {
					var serving []ident.NodeName
					for _, name := range w.Names(test.faulty) {
						if w.config().NodeByName(name).InService() {
							serving = append(serving, name)
						}
					}
					w.Errorf("45 s into the fault a write has waited for %v, and %v is still in service", longest.Round(time.Second), serving)
				}
			})
		})
	}
}

// The faulty node has been relieved, and the others serve every shard. It is the first address that the operator has.
func TestStatusAsksAnotherNodeIfTheFirstHalfWorks(t *testing.T) {
	t.Parallel()
	withRoomyJournals(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
		load := w.startTileWrites()
		defer load.stop()
		defer w.loseJumboFrames("n0")()
		load.longestIn(25 * time.Second)
		if longest := load.longestIn(5 * time.Second); longest > time.Second {
			w.Fatalf("the cluster does not serve: a write took %v", longest)
		}
		if status := w.status(); !status.Serving {
			w.Errorf("every write succeeds, but status says %q", status.Problems)
		}
	})
}
