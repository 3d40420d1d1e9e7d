package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The disks hang while a burst has the journals full, so they never make room. Their nodes go on answering heartbeats.
func TestWritesGoOnWhenTheFullJournalDisksOfOneZoneHang(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 12}, func(w world) {
				writer := w.client("writer")
				var frames []*file
				for i := range 24 {
					frames = append(frames, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 1))
				}
				w.Bucket.SetOptions(bucket.MemoryOptions{Down: true}) // the quickest way to full journals
				ctx, cancel := context.WithCancel(w.ctx)
				load := &traffic{running: map[int]time.Time{}}
				var lanes sync.WaitGroup
				defer lanes.Wait()
				defer cancel()
				for lane, f := range frames {
					lanes.Go(func() {
						open := writer.Open(f.ino)
						defer open.Close()
						for clock.Sleep(ctx, time.Second) == nil {
							done := load.time(lane)
							_, _ = open.Write(ctx, root, make([]byte, 64<<10), 0) // it fails only at the end
							done()
						}
					})
				}
				for load.longestIn(time.Second) < 10*time.Second {
				}

				defer time.Sleep(time.Second) // for the reads that were given up
				for _, name := range w.Names("zone-c") {
					defer w.Disk(name).Hang()()
				}
				w.Bucket.SetOptions(quickBucket)
				load.longestIn(30 * time.Second)
				if longest := load.longestIn(30 * time.Second); longest > 10*time.Second {
					fills := map[ident.NodeName]string{}
					for _, n := range w.status().Nodes {
						fills[n.Name] = fmt.Sprintf("%.0f%%", 100*n.JournalFill)
					}
					w.Errorf("a minute after the bucket came back, a write has waited for %v; the journals are %v full", longest.Round(time.Second), fills)
				}
			})
		})
	}
}

// The zone's shards were taken over long before the crash, and two zones still have sound nodes. Had the zone died instead,
// the crash would cost about 4 s.
func TestACrashIsRiddenOutLongAfterTheJournalDisksOfOneZoneHung(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 6} { // of five, the zone has one
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Nodes: nodes, Shards: 14}, func(w world) {
				load := w.startTraffic()
				defer load.stop()
				defer time.Sleep(time.Second) // for the reads that were given up
				for _, name := range w.Names("zone-c") {
					defer w.Disk(name).Hang()()
				}
				if longest := load.longestIn(30 * time.Second); longest > 10*time.Second {
					w.Fatalf("before the crash a call took %v", longest)
				}
				w.Kill("n0")
				down := load.longestIn(20 * time.Second)
				w.Start("n0")
				if back := load.longestIn(60 * time.Second); max(down, back) > 10*time.Second {
					w.Errorf("a minute after the node was started again, a call has waited for %v: %q", back.Round(time.Second), w.status().Problems)
				}
			})
		})
	}
}

// Commits pass the slow zone over, so a burst leaves it far behind. The crash then makes it one of the two that are needed.
func TestACrashDoesNotWaitForALaggingReplica(t *testing.T) {
	t.Parallel()
	withRoomyJournals(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Hour, JournalBytes: 256 << 20}, func(w world) {
		writer := w.client("writer")
		others := w.nodesBut(w.owner(ident.Root))
		w.Disk(ident.NodeName(others[0])).SetLatency(time.Second)
		for i := range 8 {
			w.newFile(writer, ident.Root, fmt.Sprint(i), 8<<20)
		}
		w.Kill(simcluster.Target(others[1]))
		began := time.Now()
		if w.create(writer, ident.Root, "small", syscall.S_IFREG); time.Since(began) > 10*time.Second {
			w.Errorf("a create took %v", time.Since(began))
		}
	})
}
