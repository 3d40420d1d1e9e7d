package simulation_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAYoungerNodePlansIfEachZonesOldestLacksTheBucket(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(world, ident.NodeName){
		"no route": func(w world, name ident.NodeName) { w.CutBucket(simcluster.Target(name)) },
		"keys that only read": func(w world, name ident.NodeName) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 0 {
					return bucket.ErrDenied
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Nodes: 9, Shards: 18}, func(w world) {
				writer := w.client("writer")
				oldest := map[ident.Zone]ident.Volume{}
				for _, n := range w.config().BySeniority() {
					if oldest[n.Zone] == 0 {
						oldest[n.Zone] = n.Volume
					}
				}
				dir, c := ident.Root, w.config()
				for owner := c.NodeByName(ident.NodeName(w.owner(dir))); oldest[owner.Zone] == owner.Volume; owner = c.NodeByName(ident.NodeName(w.owner(dir))) {
					dir = w.create(writer, dir, "deeper", syscall.S_IFDIR)
				}
				f := w.newFile(writer, dir, "f", 100)
				for _, volume := range oldest {
					lose(w, c.NodeByVolume(volume).Name)
				}
				time.Sleep(15 * time.Second)
				for zone, volume := range oldest {
					if kept := planner.Holdings(w.config())[volume].Shards; kept > 0 && name == "no route" {
						t.Errorf("the oldest node of zone %s still has %d shards", zone, kept)
					}
				}
				w.Kill(simcluster.Target(w.owner(f.ino)))
				ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
				defer cancel()
				w.must(f.append(ctx, writer, 100))
			})
		})
	}
}
