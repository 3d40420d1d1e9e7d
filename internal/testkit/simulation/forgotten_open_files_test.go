package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// In each case a worker has a texture open and is cut off for five minutes, during which the texture is removed.
func TestAnOpenFileOutlastsACutOfFiveMinutes(t *testing.T) {
	t.Parallel()
	type step func(w world, publisher *fsclient.Client, held *file)
	for name, c := range map[string]struct {
		maxLeases        int
		beforeCut, inCut step
	}{
		"nothing else happens": {},
		"the owner is cut off with it, as when their zone is": {
			beforeCut: func(world, *fsclient.Client, *file) { time.Sleep(time.Minute) }, // so that it has reported the file
			inCut:     func(w world, _ *fsclient.Client, _ *file) { w.Cut(simcluster.Target(w.owner(ident.Root))) },
		},
		"another client has just appended to the file": {
			beforeCut: func(w world, publisher *fsclient.Client, held *file) { w.must(held.append(w.ctx, publisher, 1)) },
		},
		"the owner's table of leases fills": {
			maxLeases: 256,
			beforeCut: func(world, *fsclient.Client, *file) { time.Sleep(time.Minute) },
			inCut: func(w world, publisher *fsclient.Client, _ *file) {
				for i := range 1000 {
					w.newFile(publisher, ident.Root, fmt.Sprint(i), 1)
					time.Sleep(10 * time.Millisecond)
				}
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 1, Shards: 1, MaxLeases: c.maxLeases}, func(w world) {
				var cancel context.CancelFunc
				w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
				defer cancel()
				publisher, worker := w.client("publisher"), w.client("worker")
				held := w.newFile(worker, ident.Root, "texture", 100)
				worker.Open(held.ino)
				w.must(held.check(w.ctx, worker))
				if c.beforeCut != nil {
					c.beforeCut(w, publisher, held)
				}
				w.Cut("worker")
				if c.inCut != nil {
					c.inCut(w, publisher, held)
				}
				w.must(publisher.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "texture"}))
				time.Sleep(5 * time.Minute)
				w.Heal("worker")
				if err := held.check(w.ctx, worker); err != nil {
					w.Error(err)
				}
			})
		})
	}
}
