package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) exists(c *fsclient.Client, f *file) bool {
	_, _, err := c.Stat(w.ctx, f.ino)
	return !errors.Is(err, syscall.ESTALE)
}

func TestARemovedFileStaysWhileASilentClientMayHaveItOpen(t *testing.T) {
	t.Parallel()
	type step func(w world, writer *fsclient.Client, held *file)
	outlastTerms := func(world, *fsclient.Client, *file) { time.Sleep(12 * time.Minute) }
	handOff := func(w world, _ *fsclient.Client, _ *file) { ownerChanges["handoff"](w) }
	restartAll := func(w world) {
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
	}
	for name, before := range map[string]struct{ cut, removal, purge step }{
		"at once":         {},
		"long idle":       {cut: outlastTerms},
		"removed later":   {removal: outlastTerms},
		"handoff before":  {removal: handOff},
		"handoff after":   {purge: handOff},
		"rewritten first": {removal: func(w world, writer *fsclient.Client, held *file) { w.must(held.append(w.ctx, writer, 1)) }},
		"takeover first":  {cut: func(w world, _ *fsclient.Client, _ *file) { restartAll(w); time.Sleep(time.Minute) }},
		"takeover later":  {purge: func(w world, _ *fsclient.Client, _ *file) { time.Sleep(3 * time.Minute); restartAll(w) }},
	} {
		if simcluster.RaceDetector && name != "handoff before" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 48, Shards: 1}, func(w world) {
				var cancel context.CancelFunc
				w.ctx, cancel = context.WithTimeout(w.Context(), time.Hour)
				defer cancel()
				writer, holder, idle := w.client("writer"), w.client("holder"), w.client("idle")
				var files [3]*file
				for i := range files {
					files[i] = w.newFile(writer, ident.Root, fmt.Sprint(i), 100)
				}
				closed, held, other := files[0], files[1], files[2]
				closing := holder.Open(closed.ino)
				holder.Open(held.ino)
				w.must(errors.Join(closed.check(w.ctx, holder), held.check(w.ctx, holder), other.check(w.ctx, idle)))
				take := func(s step) {
					if s != nil {
						s(w, writer, held)
					}
				}
				take(before.cut)
				w.Cut("holder")
				take(before.removal)
				for i := range files {
					w.must(writer.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(i)}))
				}
				take(before.purge)
				time.Sleep(5 * time.Minute)
				if w.exists(writer, other) {
					w.Error("a file is kept that only an idle client has read")
				}
				w.Heal("holder")
				w.must(errors.Join(closed.check(w.ctx, holder), held.check(w.ctx, holder)))
				closing.Close()
				time.Sleep(5 * time.Minute)
				if w.exists(writer, closed) || !w.exists(writer, held) {
					w.Errorf("the closed file exists: %v, and the open one: %v", w.exists(writer, closed), w.exists(writer, held))
				}
			})
		})
	}
}
