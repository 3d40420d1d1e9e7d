package shard_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) wantNoNesting() {
	w.Helper()
	list, err := w.projects().List(w.ctx)
	w.must(err)
	for _, outer := range list {
		for _, inner := range list {
			if strings.HasPrefix(inner.Path, outer.Path+"/") {
				w.Errorf("%s is nested in %s", inner.Path, outer.Path)
			}
		}
	}
}

// Either the move or the command may fail.
func TestAProjectIsNotMovedIntoOneThatIsBeingMade(t *testing.T) {
	knownbug.Open(t, "P7", "is nested in")
	simulate(t, simcluster.Options{Seed: 79, Shards: 4, DiskLatency: time.Millisecond}, func(w world) {
		c := w.client("artist")
		w.create(c, ident.Root, "inner", syscall.S_IFDIR)
		w.adopt("inner")
		deepest := w.create(c, ident.Root, "outer", syscall.S_IFDIR)
		for range 60 {
			deepest = w.create(c, deepest, "d", syscall.S_IFDIR)
		}
		tried := false
		_, err := w.projects().Create(w.ctx, "outer", func(project.Usage) {
			if !tried {
				tried = true
				w.Log("the move gives", c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "inner", NewDir: deepest, NewName: "inner"}))
			}
		})
		w.Log("the command gives", err)
		w.wantNoNesting()
	})
}
