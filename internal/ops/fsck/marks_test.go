package fsck_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAHalfMovedFileIsPublishedJustInAFolderForThat(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 8}, func(w *world) {
		dirs := w.apart(3)
		library, work, home := dirs[0], dirs[1], dirs[2]
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, library))
		inos := map[string]ident.Ino{"folder": w.mkdirOff(home, "folder", library, work), "own folder": w.mkdirOff(home, "own folder", library, work)}
		inos["own moved folder"] = w.mkdirOff(home, "own moved folder", library, work)
		for _, name := range []string{"draft", "final", "own", "own moved", "own linked"} {
			inos[name] = w.put(home, name, 1)
		}
		for name := range inos {
			w.rename(home, name, work)
		}
		w.rename(work, "final", library)
		for _, name := range []string{"own", "own moved", "own linked", "own folder", "own moved folder"} {
			w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, inos[name]))
		}
		if done, err := w.repair(); len(done) != 0 || err != nil {
			w.Errorf("the repair of a sound tree does %v: %v", done, err)
		}
		w.salvageWithout([]ident.Ino{library, work}, func() {
			w.rename(work, "draft", library)
			w.rename(work, "folder", library)
			w.rename(work, "own moved folder", library)
			w.rename(work, "own moved", library)
			w.rename(library, "final", work)
			_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: library, Name: "own linked", Ino: inos["own linked"]})
			w.must(err)
		})
		_, err := w.repair()
		w.must(err)
		for name, ino := range inos {
			if now, _, err := w.c.Stat(w.ctx, ino); err != nil || (now.Fixed&fsop.WhenReadOnly == 0) != (name == "draft" || name == "folder") {
				w.Errorf("%s has the fixity %v: %v", name, now.Fixed, err)
			}
		}
	})
}

func TestARepairLeavesTheOwnMarkOfALinkFromBeforeTheUpgrade(t *testing.T) {
	raise := namespace.PlantAt(4)
	defer raise()
	simulateAlone(t, simcluster.Options{Seed: 1, Shards: 8, Level: level.Previous}, func(w *world) {
		dirs := w.apart(2)
		file := w.put(dirs[0], "frame", 1)
		_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: dirs[1], Name: "frame", Ino: file})
		w.must(err)
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, file))
		raise()
		w.must(w.Finalize(w.ctx))
		w.salvageWithout(nil, func() {})
		_, err = w.repair()
		w.must(err)
		if now, _, err := w.c.Stat(w.ctx, file); err != nil || now.Fixed&fsop.WhenReadOnly == 0 {
			w.Errorf("the file has the fixity %v: %v", now.Fixed, err)
		}
	})
}

func TestARepairLeavesTheMarkFromBeforeTheUpgradeOfAHalfLinkedFile(t *testing.T) {
	knownbug.Open(t, "D39", "has lost its own mark")
	raise := namespace.PlantAt(4)
	defer raise()
	simulateAlone(t, simcluster.Options{Seed: 1, Shards: 8, Level: level.Previous}, func(w *world) {
		dirs := w.apart(3)
		library, work, file := dirs[0], dirs[1], w.put(dirs[2], "frame", 1)
		w.rename(dirs[2], "frame", work)
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, library))
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, file))
		raise()
		w.must(w.Finalize(w.ctx))
		w.salvageWithout([]ident.Ino{library}, func() {
			_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: library, Name: "frame", Ino: file})
			w.must(err)
		})
		_, err := w.repair()
		w.must(err)
		now, _, err := w.c.Stat(w.ctx, file)
		if w.must(err); now.Fixed&fsop.WhenReadOnly == 0 {
			w.Error("the file has lost its own mark")
		}
	})
}
