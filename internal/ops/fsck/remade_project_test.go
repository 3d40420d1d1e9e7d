package fsck_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAProjectThatIsMadeAgainAfterASalvageKeepsNoFileWithoutAName(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 8}, func(w *world) {
		dirs := w.apart(2)
		show, library := dirs[0], dirs[1]
		_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: show, Name: "a", Ino: w.put(library, "texture", 100)})
		w.must(err)
		adopt := func() project.Usage {
			projects, err := w.Admin().Projects(w.ctx)
			w.must(err)
			defer projects.Close()
			made, err := projects.Create(w.ctx, "dir0", func(project.Usage) {})
			w.must(err)
			return made.Usage
		}
		w.salvageWithout([]ident.Ino{show}, func() {
			adopt()
			w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: show, Name: "a", NewDir: show, NewName: "b"}))
		})
		_, err = w.repair()
		w.must(err)
		time.Sleep(time.Minute)
		adopt()
		time.Sleep(10 * time.Second)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "a"}))
		if time.Sleep(5 * time.Second); adopt().Bytes != 0 {
			t.Errorf("the empty project counts %+v", adopt())
		}
	})
}
