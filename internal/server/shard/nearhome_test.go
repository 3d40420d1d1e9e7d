package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAFrameIsBornInItsWritersZone(t *testing.T) { placeFrames(t, 500*time.Microsecond, true) }

func TestAFrameStaysWithItsFolderIfZonesAreClose(t *testing.T) {
	placeFrames(t, 50*time.Microsecond, false)
}

func placeFrames(t *testing.T, delay time.Duration, moves bool) {
	simulate(t, simcluster.Options{Seed: 9, Nodes: 6, Shards: 12}, func(w world) {
		w.Net.SetDelay(delay, delay)
		w.Kill("nodes") // They forget the distances that they have measured.
		w.Start("nodes")
		w.must(w.AwaitSettled(w.ctx))
		isNear := func(ino ident.Ino) bool {
			cfg := w.Joined("n0").Config()
			return cfg.NodeByBoot(cfg.Shards[ino.Shard()].Newest().Owner).Zone == "a"
		}
		c, shotsAfar := w.client("renderer"), 0
		for i := range 100 { // A node learns its distances from its commits.
			w.create(c, ident.Root, fmt.Sprint("earlier", i), syscall.S_IFDIR)
		}
		w.write(c, w.create(c, ident.Root, "first", syscall.S_IFREG), 10<<20, []byte("end"))
		w.put(c, ident.Root, "first.log", 100)
		for i := range 12 {
			shot := w.create(c, ident.Root, fmt.Sprint("shot", i), syscall.S_IFDIR)
			if !w.put(c, shot, "render.log", 100) {
				w.Errorf("the log of shot %d was sent away", i)
			}
			frame := w.create(c, shot, "frame", syscall.S_IFREG)
			if w.write(c, frame, 10<<20, []byte("end")); !isNear(shot) {
				shotsAfar++
			}
			if moved := frame.Shard() != shot.Shard(); moved != (moves && !isNear(shot)) || moved && !isNear(frame) {
				w.Errorf("with delays of %v, shot %d is near: %v, and its frame has moved: %v", delay, i, isNear(shot), moved)
			}
		}
		if shotsAfar == 0 {
			w.Error("no shot was in another zone")
		}
	})
}
