package simulation_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A participant takes its steps again as it finishes, with the time of that moment. The call has returned by then.
func TestAChangeAcrossShardsHasATimeWithinItsCall(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 6}, func(w world) {
		c := w.client("c")
		for _, from := range w.Names(simcluster.AllNodes) {
			for _, to := range w.nodesBut(string(from)) {
				w.Net.SetLinkDelay(string(from), to, 2*time.Millisecond, 2*time.Millisecond)
			}
		}
		const folders = 20
		changed, late := 0, 0
		for i := range folders {
			made, err := c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("dir", i), Mode: syscall.S_IFDIR | 0o755})
			w.must(err)
			stamp := w.create(c, ident.Root, fmt.Sprint("stamp", i), syscall.S_IFREG)
			mtime := w.attr(c, made.Ino).Mtime
			if mtime != made.Mtime {
				changed++
			}
			if mtime > w.attr(c, stamp).Mtime {
				late++
			}
		}
		if changed+late > 0 {
			w.Errorf("of %d new folders, %d have another mtime than mkdir returned, and %d are newer than a file made after them", folders, changed, late)
		}
	})
}
