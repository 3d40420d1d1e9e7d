package fsck_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestASalvageKeepsOnlyTheImmutabilityThatWasFinal(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 100, Shards: 1}, func(w *world) {
		stat := func(ino ident.Ino) *fsop.Attr {
			inode, _, err := w.c.Stat(w.ctx, ino)
			w.must(err)
			return &inode.Attr
		}
		fix := func(ino ident.Ino) *fsop.Attr {
			attr, err := w.c.Fix(w.ctx, root, fsop.Fix{Ino: ino, Add: fsop.FixedContents})
			w.must(err)
			return &attr
		}
		final, short, late := w.put(ident.Root, "final", 1000), w.put(ident.Root, "short", 1000), w.put(ident.Root, "late", 1000)
		w.must(w.c.MakeImmutable(w.ctx, root, final))
		w.write(short, 1000, contents("lost", 1000))
		fix(short)
		w.checkpointRootWithoutBytes()
		undone := fix(late)
		loseJournals(w)

		if stat(short).IsImmutable() || stat(late).IsImmutable() || !stat(final).IsImmutable() {
			w.Fatalf("the salvage has left %+v, %+v and %+v", stat(short), stat(late), stat(final))
		}
		if w.c.AwaitFinalBriefly(w.ctx, stat(final)); !w.c.IsFinal(stat(final)) {
			w.Error("the file that is left immutable is not final")
		}
		if w.c.IsFinal(undone) {
			w.Error("attributes that the salvage has undone count as final")
		}
		w.write(short, 1000, contents("lost", 1000))
		w.expectHarm()
	})
}

func TestFsckNamesAnImmutableFileThatHasBeenWritten(t *testing.T) {
	defer namespace.RuleImmutable.Omit()()
	simulateAlone(t, simcluster.Options{Seed: 100, Shards: 1}, func(w *world) {
		texture := w.put(ident.Root, "texture", 1000)
		w.must(w.c.MakeImmutable(w.ctx, root, texture))
		w.expectHarm()
		w.write(texture, 0, []byte("late"))
		w.expectHarm("/texture")
	})
}

func TestAFileThatASalvageHasCutCanBePublishedAgain(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 100, Shards: 1}, func(w *world) {
		texture := w.put(ident.Root, "texture", 1000)
		w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, texture))
		w.write(texture, 1000, contents("lost", 1000))
		w.checkpointRootWithoutBytes()
		loseJournals(w)

		w.write(texture, 1000, contents("lost", 1000))
		attr, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: texture, Mode: new(uint32(0o444))})
		if w.must(err); !attr.IsImmutable() {
			w.Error("its chmod leaves it mutable")
		}
	})
}
