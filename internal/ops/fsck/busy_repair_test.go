package fsck_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The texture has two names and a link count of one.
func TestARepairMendsAFileWhoseNamesNeverRest(t *testing.T) {
	simulateAlone(t, simcluster.Options{Seed: 98, Shards: 4}, func(w *world) {
		_, pub, texture := publishedTexture(w)
		w.salvageWithout([]ident.Ino{texture}, func() {
			_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: pub, Name: "a", Ino: texture})
			w.must(err)
		})
		w.Net.SetDelay(time.Millisecond, 20*time.Millisecond)
		var stop atomic.Bool
		var mover sync.WaitGroup
		defer mover.Wait()
		defer stop.Store(true)
		mover.Go(func() {
			for from, to := "a", "b"; !stop.Load(); from, to = to, from {
				if err := w.c.Rename(w.ctx, root, fsop.Rename{Dir: pub, Name: from, NewDir: pub, NewName: to}); err != nil {
					w.Error(err)
					return
				}
			}
		})
		if _, err := w.repair(); err != nil {
			w.Error(err)
		}
	})
}
