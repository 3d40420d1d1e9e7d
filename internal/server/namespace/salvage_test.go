package namespace

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestUndoingLostWritesTakesNoOtherByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := newTree(t)
		f := &testFile{tree: tree, shard: tree.shards[0], payloads: map[ident.Pos][]int{}, packs: map[chunk.Location][]int{}}
		f.ino = tree.create(ident.Root, "f", aFile)
		// kept is the file without its lost writes. missed has, for each cell, the oldest lost write that nothing kept has covered.
		kept, missed, lost := make([]int, fileCells), make([]ident.Pos, fileCells), LostRecords{}
		// written marks the cells of each chunk up to its last write, holes included, and flushed those that a flush has stored.
		written, flushed := make([]bool, fileCells), make([]bool, fileCells)
		// former has, for each cell, the least size that the file had before one of those writes, in cells.
		former, size := slices.Repeat([]int{fileCells}, fileCells), 0
		for step := range rapid.IntRange(1, 20).Draw(t, "steps") {
			at, n := rapid.IntRange(0, fileCells-4).Draw(t, "at"), rapid.IntRange(1, 4).Draw(t, "n")
			op := rapid.IntRange(0, 7).Draw(t, "op")
			if op == 0 {
				_, err := tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: f.ino, Size: new(uint64(at * cell))}})
				must(t, err)
				clear(kept[at:])
				clear(missed[at:])
				clear(written[at:])
				clear(flushed[at:])
				copy(former[at:], slices.Repeat([]int{fileCells}, fileCells))
				size = at
				continue
			} else if op == 1 && len(lost) == 0 {
				f.startFlush(fileCells * cell)()
				copy(flushed, written)
				continue
			}
			req := tree.request(fsop.Change{Write: &fsop.Write{Ino: f.ino, Offset: uint64(at * cell)}})
			req.PayloadLength = n * cell
			_, err := tree.run(req)
			must(t, err)
			pos := f.shard.last
			for i := at; i < at+n; i++ {
				if op > 4 {
					kept[i], missed[i], former[i] = 100*(step+1)+i, 0, fileCells
				} else {
					lost[pos], missed[i], former[i] = true, cmp.Or(missed[i], pos), min(former[i], size)
				}
			}
			for i := at - at%cellsPerChunk; i < at+n; i++ {
				written[i] = true
			}
			size = max(size, at+n)
			f.payloads[pos] = slices.Clone(kept[at : at+n])
		}

		view := f.shard.view()
		loss, err := view.Loss(f.ino, []uint64{0, 1, 2}, lost, false)
		must(t, err)
		oldest := slices.DeleteFunc(slices.Clone(missed), func(pos ident.Pos) bool { return pos == 0 })
		if (loss == nil) != (len(oldest) == 0) || loss != nil && loss.First != slices.Min(oldest) {
			t.Fatalf("the loss is %+v, and the writes that are missed are %v", loss, missed)
		} else if loss == nil {
			return
		}
		if least := min(size, slices.Min(former)); loss.Size < uint64(least*cell) {
			t.Fatalf("the file is cut to %d cells, and had %d before any lost write", loss.Size/cell, least)
		}
		must(t, f.shard.update(func(t *Txn) error { return t.Undo(loss) }))
		for i := range fileCells {
			recipe, err := view.RecipeWithout(f.ino, uint64(i/cellsPerChunk), lost, false)
			must(t, err)
			got, unreadable := f.cells(recipe)[i%cellsPerChunk], slices.Contains(recipe.UnreadableBlocks(), i%cellsPerChunk*cell/chunk.BlockSize)
			within := uint64(i*cell) < loss.Size
			first := i - i%cellsPerChunk
			onlyLost := within && missed[i] != 0 && slices.Max(kept[first:][:cellsPerChunk]) == 0
			hadHole := flushed[first] || slices.Min(former[first:][:cellsPerChunk]) > first
			if got != kept[i] || !within && kept[i] != 0 || unreadable != (onlyLost && !hadHole) {
				t.Fatalf("cell %d is %d, and unreadable is %v; the file has %d cells of %v, and misses %v", i, got, unreadable, loss.Size/cell, kept, missed)
			}
			if within && missed[i] != 0 && recipe.Name.Version != f.shard.last {
				t.Fatalf("cell %d has changed, and its chunk has kept its name", i)
			}
		}
	})
}

func TestASharedLayerThatHasMovedIsNotInItsOldPack(t *testing.T) {
	old, moved := chunk.Location{Pack: chunk.Object{Epoch: 1}}, chunk.Location{Pack: chunk.Object{Epoch: 2}}
	name := chunk.Name{Ino: 7, Version: 3}
	view := View{Map: plainMap{
		packKey(chunk.Object{Epoch: 3}):             encode(&packUse{}),
		string(layerKey(name.Ino, 0, name.Version)): encode(&Layer{Version: name.Version, Location: old}),
		pieceKey(name.Layer()):                      encode(&piece{Location: moved, Users: 1}),
	}}
	if inos, err := view.FilesInPacks(func(pack chunk.Object) bool { return pack != moved.Pack }); err != nil || len(inos) > 0 {
		t.Errorf("files %v count as damaged: %v", inos, err)
	}
}
