package fsck_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The tables of this shard take about ten times what its node has for them.
func TestAShardThatOutgrowsItsNodesMemoryIsCheckedInPasses(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, AuditBytes: 4000}, func(w *world) {
		const files, size = 100, 1000
		dir := w.mkdir(ident.Root, "a")
		for i := range files {
			w.put(dir, fmt.Sprint("f", i), size)
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(trees.NewJob(w.c, root).Clone(w.ctx, "/a", "/b"))
		w.restart(func() {})
		sound := w.check()
		if len(sound.Problems) > 0 || sound.Files != 2*files || sound.LiveBytes != files*size || sound.Packs != 1 {
			w.Errorf("a sound tree gives %+v", sound)
		}
		w.restart(func() {
			w.damage(contents("f0", 32), flip)
			w.damage(contents("f99", 32), flip)
		})
		w.expectHarm("/a/f0", "/a/f99", "/b/f0", "/b/f99")
		if damaged := w.check(); len(damaged.Problems) != 4 || damaged.Files != sound.Files {
			w.Errorf("two damaged files give %+v", damaged)
		}

		for i := range files {
			w.mkdir(dir, fmt.Sprint("folder", i))
		}
		if _, err := asOperator(w, fsck.Check); err == nil || !strings.Contains(err.Error(), "--max-memory") {
			w.Errorf("a report that outgrows the memory gives %v", err)
		}
	})
}
