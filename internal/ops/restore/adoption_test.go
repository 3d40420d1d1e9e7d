package restore_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestARestoredTreeFinishesAnAdoptionThatWasUnderWay(t *testing.T) {
	const depth = 400 // Each level waits for the one above, so the adoption outlasts the taking of a snapshot.
	atSite(t, simcluster.Options{Seed: 3, Shards: 3}, func(s *site) {
		chain := []ident.Ino{ident.Root}
		for i := range depth {
			chain = append(chain, must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: chain[i], Name: "show", Mode: syscall.S_IFDIR | 0o755})).Ino)
		}
		isTagged := func(ino ident.Ino) bool {
			inode, _, err := s.worker.Stat(s.ctx, ino)
			s.ok(err)
			return inode.Project != 0
		}
		create := func() project.Usage {
			projects := must(s.Admin().Projects(s.ctx))
			defer projects.Close()
			return must(projects.Create(s.ctx, "show", func(project.Usage) {})).Usage
		}
		created := make(chan project.Usage)
		go func() { created <- create() }()
		for !isTagged(chain[2]) {
			time.Sleep(time.Millisecond)
		}
		s.ok(s.Admin().CreateSnapshot(s.ctx, "midway", nil))
		want, vault := <-created, s.NewBucket()
		_, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "midway"})
		s.ok(err)

		s.switchTo(vault)
		if got := create(); got != want || got.Files != depth {
			s.Errorf("the restored project has %+v, and the first had %+v", got, want)
		}
	})
}
