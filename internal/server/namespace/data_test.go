package namespace

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The test works in cells, each a quarter of the largest write, and stands a number in for a cell's bytes.
const (
	cell          = fsop.MaxIO / 4
	cellsPerChunk = chunk.Size / cell
	fileCells     = 3 * cellsPerChunk
)

type testFile struct {
	tree     *testTree
	shard    *testShard
	ino      ident.Ino
	payloads map[ident.Pos][]int
	packs    map[chunk.Location][]int
}

func (f *testFile) chunk(index uint64) (*Recipe, []int) {
	recipe, err := f.shard.view().Recipe(f.ino, index, 0, chunk.Size)
	must(f.tree.t, err)
	return recipe, f.cells(recipe)
}

func (f *testFile) cells(recipe *Recipe) []int {
	cells := make([]int, cellsPerChunk)
	for _, span := range recipe.Spans {
		source, ok := f.payloads[span.Record]
		if p, packed := recipe.Packed(span.Record); packed {
			source, ok = f.packs[p.Location]
		}
		if !ok {
			f.tree.t.Fatalf("the source of %+v in %+v has been dropped", span, recipe)
		}
		copy(cells[span.Offset/cell:], source[span.SourceOffset/cell:][:span.Length/cell])
	}
	return cells
}

// startFlush reads the dirty chunks now, and returns what commits them later.
func (f *testFile) startFlush(limit int64) func() {
	dirty, reached, err := f.shard.view().Dirty(0, f.shard.last, limit, nil)
	must(f.tree.t, err)
	f.tree.seq++
	pack := chunk.Object{Epoch: 1, Seq: uint32(f.tree.seq)}
	var placements []Placement
	var made []*Recipe
	for i, c := range dirty {
		recipe, _ := f.chunk(c.Index)
		recipe = recipe.ToPack()
		cells := f.cells(recipe)
		made = append(made, recipe)
		at := chunk.Location{Pack: pack, Offset: uint32(i), Length: recipe.Length}
		f.packs[at] = cells[:recipe.Length/cell]
		placements = append(placements, Placement{Name: recipe.Name, Location: at})
	}
	return func() {
		must(f.tree.t, f.shard.update(func(t *Txn) error { return t.Packed(pack, placements, made...) }))
		must(f.tree.t, f.shard.update(func(t *Txn) error { _, _, err := t.RetirePatches(0, reached, nil); return err }))
		maps.DeleteFunc(f.payloads, func(pos ident.Pos, _ []int) bool { return pos <= reached })
		maps.DeleteFunc(f.packs, func(at chunk.Location, _ []int) bool { return slices.Contains(f.shard.emptied, at.Pack) })
	}
}

func TestDataSurvivesFlushesThatRaceWithChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := newTree(t)
		f := &testFile{tree: tree, shard: tree.shards[0], payloads: map[ident.Pos][]int{}, packs: map[chunk.Location][]int{}}
		f.ino = tree.create(ident.Root, "f", aFile)
		model := make([]int, fileCells+4)
		var finishFlush func()
		for step := 1; step <= 60; step++ {
			at, n := rapid.IntRange(0, fileCells-1).Draw(t, "at"), rapid.IntRange(1, 4).Draw(t, "n")
			var err error
			switch op := rapid.IntRange(0, 7).Draw(t, "op"); {
			case op == 0:
				_, err = tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: f.ino, Size: new(uint64(at * cell))}})
				clear(model[at:])
			case op == 1:
				_, err = tree.do(fsop.Change{Allocate: &fsop.Allocate{Ino: f.ino, Offset: uint64(at * cell), Length: uint64(n * n * cell), Zero: true, KeepSize: true}})
				clear(model[at:min(at+n*n, len(model))])
			case op <= 3 && finishFlush == nil:
				finishFlush = f.startFlush(int64(n) * chunk.Size / 2)
			case op <= 3:
				finishFlush()
				finishFlush = nil
			default:
				req := tree.request(fsop.Change{Write: &fsop.Write{Ino: f.ino, Offset: uint64(at * cell)}})
				req.PayloadLength = n * cell
				_, err = tree.run(req)
				for i := range n {
					model[at+i] = step*10 + i
				}
				f.payloads[f.shard.last] = slices.Clone(model[at : at+n])
			}
			must(t, err)
			for index := range uint64(3) {
				if _, got := f.chunk(index); !slices.Equal(got, model[index*cellsPerChunk:][:cellsPerChunk]) {
					t.Fatalf("chunk %d is %v, and the file should be %v", index, got, model)
				}
			}
		}

		if finishFlush != nil {
			finishFlush()
		}
		_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: "f"}})
		must(t, err)
		for _, open := range []bool{true, false} {
			through := f.shard.last
			if open {
				must(t, f.shard.update(func(t *Txn) error { return t.Keep(1, []ident.Ino{f.ino}) }))
			}
			must(t, f.shard.update(func(t *Txn) error { _, err := t.Purge(through, silentUsers{}); return err }))
			if _, err := f.shard.view().Attr(f.ino); (err == nil) != open {
				t.Fatalf("open is %v, and after a purge the inode gives %v", open, err)
			}
		}
		f.startFlush(1)()
		if left := f.shard.summary(); left != (Summary{LastChange: left.LastChange}) || len(f.packs) > 0 {
			t.Fatalf("with the file gone, the shard still counts %+v and keeps %v", left, f.packs)
		}
	})
}

func FuzzReplay(f *testing.F) {
	txn := Begin(View{Map: plainMap{}}, Summary{}, 0, 1, time.Unix(0, 0))
	txn.CreateRoot()
	f.Add(txn.Header())
	f.Fuzz(func(t *testing.T, header []byte) {
		applied := false
		if err := Replay(header, func(string, []byte) { applied = true }); err != nil && applied {
			t.Error("a record was refused after part of it was applied")
		}
	})
}
