package simulation_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A rename between two shards loses its race to any change of either name. Twelve turns take under 2 s.
func TestRenamesThatContestANameTakeTurns(t *testing.T) {
	t.Parallel()
	const workers = 12
	for rivals, exchangeOf := range map[string]func(worker int, p, q ident.Ino) fsop.Rename{
		"in opposite directions": func(worker int, p, q ident.Ino) fsop.Rename {
			if worker%2 == 0 {
				p, q = q, p
			}
			return fsop.Rename{Dir: p, Name: "take", NewDir: q, NewName: "take", Exchange: true}
		},
		"beside renames within the folder": func(worker int, p, q ident.Ino) fsop.Rename {
			if worker > 0 {
				p = q
			}
			return fsop.Rename{Dir: p, Name: "draft", NewDir: q, NewName: "take", Exchange: true}
		},
	} {
		t.Run(rivals, func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Shards: 8}, func(w world) {
				c := w.client("artist")
				p := w.dirApart(c, ident.Root, "p", ident.Root)
				q := w.dirApart(c, ident.Root, "q", p)
				for _, file := range []fsop.Create{{Dir: p, Name: "take"}, {Dir: q, Name: "take"}, {Dir: p, Name: "draft"}, {Dir: q, Name: "draft"}} {
					file.Mode = syscall.S_IFREG
					if _, err := c.Create(w.ctx, root, file); err != nil {
						w.Fatal(err)
					}
				}
				w.Net.SetDelay(9*time.Millisecond, 11*time.Millisecond)
				var tasks sync.WaitGroup
				longest, end := make([]time.Duration, workers), time.Now().Add(15*time.Second)
				for i := range workers {
					task := w.client(fmt.Sprint("task", i))
					tasks.Go(func() {
						for began := time.Now(); began.Before(end); began = time.Now() {
							if err := task.Rename(w.ctx, root, exchangeOf(i, p, q)); err != nil {
								w.Error(err)
								return
							}
							longest[i] = max(longest[i], time.Since(began))
						}
					})
				}
				tasks.Wait()
				if w.Log("the longest rename took", slices.Max(longest)); slices.Max(longest) > 4*time.Second {
					w.Error("on a sound cluster that is too long")
				}
			})
		})
	}
}
