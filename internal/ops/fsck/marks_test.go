package fsck_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAHalfMovedFileIsPublishedJustInAFolderForThat(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w *world) {
		operator := w.Admin()
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		library, work := w.mkdir(ident.Root, "library"), ident.Ino(0)
		for i := 0; work == 0 || work.Shard() == library.Shard(); i++ {
			work = w.mkdir(ident.Root, fmt.Sprint("work", i))
		}
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, library))
		published := map[ident.Ino]bool{}
		for from, to := range map[ident.Ino]ident.Ino{library: work, work: library} {
			name := fmt.Sprint("from", from)
			file, err := w.c.Create(w.ctx, root, fsop.Create{Dir: from, Name: name, Mode: syscall.S_IFREG | 0o644})
			w.must(err)
			entry := fsop.Entry{Ino: file.Ino, Type: syscall.S_IFREG}
			for _, half := range []audit.RepairRequest{{Add: &audit.Name{Dir: to, Name: name, Entry: entry}}, {Drop: &audit.Name{Dir: from, Name: name, Entry: entry}}} {
				_, err = route.Call(w.ctx, router, operator.Client, audit.Repair, half.Shard(), &half)
				w.must(err)
			}
			published[file.Ino] = to == library
		}
		for _, want := range []int{2, 0} {
			done, err := fsck.Repair(w.ctx, fsck.Options{Client: operator.Client, Router: router})
			if w.must(err); len(done) != want {
				w.Errorf("a repair does %v", done)
			}
		}
		for file, want := range published {
			if now, _, err := w.c.Stat(w.ctx, file); err != nil || now.Fixed&fsop.WhenReadOnly != 0 != want {
				w.Errorf("a file that is for publishing (%v) has the fixity %v: %v", want, now.Fixed, err)
			}
		}
	})
}
