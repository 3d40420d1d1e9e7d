package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Each rename into the folder holds its attributes for a moment, and those holds overlap. A rename of the folder itself
// needs a moment without any, and does not queue for one.
func TestAFolderCanBeRenamedWhileFilesAreMovedIntoIt(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 8}, func(w world) {
		w.Net.SetDelay(time.Millisecond, 3*time.Millisecond)
		c := w.client("artist")
		published := w.dirApart(c, ident.Root, "published", ident.Root)
		var stop atomic.Bool
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop.Store(true)
		for i := range 16 {
			task := w.client(fmt.Sprint("task", i))
			dir := w.dirApart(task, ident.Root, fmt.Sprint("work", i), published)
			tasks.Go(func() {
				for j := 0; !stop.Load(); j++ {
					_, err := task.Create(w.ctx, root, fsop.Create{Dir: dir, Name: "tmp", Mode: syscall.S_IFREG})
					if err == nil {
						err = task.Rename(w.ctx, root, fsop.Rename{Dir: dir, Name: "tmp", NewDir: published, NewName: fmt.Sprint(i, ".", j)})
					}
					if err != nil {
						w.Error(err)
						return
					}
				}
			})
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second)
		defer cancel()
		if err := c.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "published", NewDir: ident.Root, NewName: "v001"}); err != nil {
			w.Errorf("on a sound cluster the rename had not returned after 15 s: %v", err)
		}
	})
}
