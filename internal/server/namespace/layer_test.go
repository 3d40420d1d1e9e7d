package namespace

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAChunkWithLostBlocksIsWrittenWhole(t *testing.T) {
	tree := newTree(t)
	ino, s := tree.create(ident.Root, "f", aFile), tree.shards[0]
	for i, step := range []struct{ layer, losesBlocks bool }{{true, false}, {true, true}, {false, true}, {false, false}, {true, false}} {
		req := tree.request(fsop.Change{Write: &fsop.Write{Ino: ino, Offset: chunk.Size - 1}})
		req.PayloadLength = 1
		_, err := tree.run(req)
		must(t, err)
		recipe, err := s.view().Recipe(ino, 0, 0, chunk.Size)
		must(t, err)
		if recipe = recipe.ToPack(); recipe.Name.IsLayer() != step.layer {
			t.Fatalf("flush %d stores %v", i, recipe.Name)
		}
		recipe.Scarred = step.losesBlocks
		at := chunk.Location{Pack: chunk.Object{Epoch: 1, Seq: uint32(i + 1)}, Length: recipe.Length}
		must(t, s.update(func(txn *Txn) error { return txn.Packed(at.Pack, []Placement{{recipe.Name, at}}, recipe) }))
	}
}

func TestTruncationOfManyLayersTakesEffectInTheFirstOfSeveralRecords(t *testing.T) {
	each := mostLayers.Value()
	chunks := uint64(maxRecordLayers/each + 10)
	tree := newTree(t)
	ino, s := tree.create(ident.Root, "image", aFile), tree.shards[0]
	must(t, s.update(func(txn *Txn) error {
		node, err := txn.inode(fsop.AttrKey(ino))
		node.Size, node.Allocated = chunks*chunk.Size, chunks*chunk.Size
		for index := range chunks {
			last := ident.Pos(each)
			txn.putRow(chunkKey(ino, index), &chunkState{Born: 1, Version: last, Layered: last, Layers: uint16(each), Length: chunk.Size})
			for version := ident.Pos(1); version <= last; version++ {
				txn.putRow(layerKey(ino, index, version), &Layer{Version: version})
			}
		}
		txn.putInode(&node)
		return err
	}))
	req := tree.request(fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: new(uint64(0))}})
	before := s.last
	for _, left := range []uint64{10 * chunk.Size, 0} {
		oneRecordOf(t, tree, req)
		attr, err := s.view().Attr(ino)
		if must(t, err); attr.Size != 0 || attr.Allocated != left {
			t.Fatalf("the file has %d bytes, and %d are allocated", attr.Size, attr.Allocated)
		}
	}
	if unfinished := oneRecordOf(t, tree, req); unfinished || s.last != before+2 {
		t.Fatalf("the request has logged %d records, and wants more: %v", s.last-before, unfinished)
	}
	must(t, s.view().Map.Scan(key(classLayer), key(classLayer+1), func(key string, _ []byte) bool {
		t.Errorf("layer %x is left", key)
		return false
	}))
}

// A pack is cut where these add up to its limit, since a record that is too large cannot be logged.
func TestTheRecordOfAPackIsNoLargerThanForeseen(t *testing.T) {
	tree := newTree(t)
	ino, s := tree.create(ident.Root, "f", aFile), tree.shards[0]
	commit := func(seq int, name chunk.Name, length uint32, foreseen int64, made ...*Recipe) chunk.Location {
		at := chunk.Location{Pack: chunk.Object{Epoch: 1 << 40, Seq: uint32(seq)}, Offset: 1 << 24, Length: length}
		must(t, s.update(func(txn *Txn) error {
			err := txn.Packed(at.Pack, []Placement{{name, at}}, made...)
			if size := len(txn.Header()); int64(size) > foreseen+200 { // for the summary and the pack itself
				t.Errorf("record %d has %d bytes, not %d", seq, size, foreseen)
			}
			return err
		}))
		return at
	}
	for flush := range 40 {
		for i := range 20 {
			req := tree.request(fsop.Change{Write: &fsop.Write{Ino: ino, Offset: chunk.Size - 1 - uint64(2*(20*flush+i))}})
			req.PayloadLength = 1
			_, err := tree.run(req)
			must(t, err)
		}
		recipe, err := s.view().Recipe(ino, 0, 0, chunk.Size)
		must(t, err)
		made := recipe.ToPack()
		at := commit(2*flush+1, made.Name, made.Length, made.RecordBytes(), made)
		recipe, err = s.view().Recipe(ino, 0, 0, chunk.Size)
		must(t, err)
		commit(2*flush+2, made.Name, made.Length, recipe.MoveBytes(at))
	}
}
