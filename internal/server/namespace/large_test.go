package namespace

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// hugeFile has more chunks than one record can drop.
func hugeFile(t *testing.T, tree *testTree) (ino ident.Ino, chunks uint64) {
	chunks, ino = uint64(maxRecordKeys.Value()+10), tree.create(ident.Root, "huge", aFile)
	must(t, tree.shards[0].update(func(txn *Txn) error {
		node, err := txn.inode(fsop.AttrKey(ino))
		node.Size, node.Allocated = chunks*chunk.Size, chunks*chunk.Size
		for index := range chunks {
			txn.putRow(chunkKey(ino, index), &chunkState{Born: 1, Version: 1, BaseVersion: 1, Length: chunk.Size})
		}
		txn.putInode(&node)
		return err
	}))
	return ino, chunks
}

// oneRecordOf reports whether a request needs more.
func oneRecordOf(t *testing.T, tree *testTree, req *Request) (unfinished bool) {
	must(t, tree.shards[0].update(func(txn *Txn) error {
		_, err := txn.Change(req)
		if unfinished = errors.Is(err, ErrUnfinished); unfinished {
			return nil
		}
		return err
	}))
	return unfinished
}

// wantChunks compares the indexes and lengths of the chunks that readers find, by the map and by offset.
func wantChunks(t *testing.T, tree *testTree, ino ident.Ino, size uint64, want string) {
	t.Helper()
	v := tree.shards[0].view()
	attr, err := v.Attr(ino)
	must(t, err)
	refs, err := v.ChunksOnward(&attr, 0)
	must(t, err)
	var mapped, read string
	for _, ref := range refs {
		mapped += fmt.Sprint(ref.Index, ":", ref.Length, " ")
	}
	for index := range chunksIn(attr.Size) {
		recipe, err := v.ShownRecipe(ino, index, 0, 0)
		if must(t, err); recipe.Length > 0 {
			read += fmt.Sprint(index, ":", recipe.Length, " ")
		}
	}
	if attr.Size != size || mapped != want || read != want {
		t.Fatalf("the file has %d bytes in the chunks %.80q, and reads find %.80q; want %d in %q", attr.Size, mapped, read, size, want)
	}
}

// wantAllocated demands that a file's count is exact: the bytes that it shows, and those of the leftovers that are still stored.
func wantAllocated(t *testing.T, tree *testTree, ino ident.Ino, shown uint64) {
	t.Helper()
	v := tree.shards[0].view()
	node, err := v.inode(fsop.AttrKey(ino))
	must(t, err)
	want := shown
	for index := node.Leftovers.First; index < node.Leftovers.End; index++ {
		left, _, err := get[chunkState](v.Map, chunkKey(ino, index))
		must(t, err)
		want += uint64(left.Length)
	}
	if node.Allocated != want {
		t.Fatalf("%d bytes are allocated, want %d, of which the file shows %d", node.Allocated, want, shown)
	}
}

// Readers see each record of such a change, and a crash may end it after any.
func TestATruncationOrAPunchOfManyRecordsTakesEffectInTheFirst(t *testing.T) {
	for _, punches := range []bool{false, true} {
		tree := newTree(t)
		ino, chunks := hugeFile(t, tree)
		change, size, want := fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: new(uint64(5))}}, uint64(5), "0:5 "
		allocated := uint64(5)
		if punches {
			change, size = fsop.Change{Allocate: &fsop.Allocate{Ino: ino, Offset: 5, Length: (chunks - 1) * chunk.Size, Zero: true}}, chunks*chunk.Size
			want, allocated = fmt.Sprint(want, chunks-1, ":", chunk.Size, " "), allocated+chunk.Size
		}
		req, records := tree.request(change), 0
		for unfinished := true; unfinished; records++ {
			unfinished = oneRecordOf(t, tree, req)
			wantChunks(t, tree, ino, size, want)
			wantAllocated(t, tree, ino, allocated)
		}
		attr, err := tree.shards[0].view().Attr(ino)
		if must(t, err); records != 3 || attr.Allocated != allocated {
			t.Fatalf("after %d records %d bytes are allocated, want %d", records, attr.Allocated, allocated)
		}
	}
}

func TestAFileThatGrowsAfterATruncationWasCutShortShowsNoOldBytes(t *testing.T) {
	for _, grow := range []func(ino ident.Ino, size uint64) fsop.Change{
		func(ino ident.Ino, size uint64) fsop.Change {
			return fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: &size}}
		},
		func(ino ident.Ino, size uint64) fsop.Change {
			return fsop.Change{Allocate: &fsop.Allocate{Ino: ino, Length: size}}
		},
		func(ino ident.Ino, size uint64) fsop.Change {
			return fsop.Change{Write: &fsop.Write{Ino: ino, Offset: size - 1}}
		},
	} {
		tree := newTree(t)
		ino, chunks := hugeFile(t, tree)
		oneRecordOf(t, tree, tree.request(fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: new(uint64(0))}}))
		size, want := (chunks-1)*chunk.Size+1, ""
		req := tree.request(grow(ino, size))
		if req.Write != nil {
			req.PayloadLength, want = 1, fmt.Sprint(chunks-1, ":1 ")
		}
		for oneRecordOf(t, tree, req) {
			wantChunks(t, tree, ino, 0, "")
		}
		wantChunks(t, tree, ino, size, want)
	}
}

func TestLimitsOfLinksAndLocksAreReachedAndThenRefused(t *testing.T) {
	tree := newTree(t)
	ino := tree.create(ident.Root, "f", aFile)
	lock := func(i uint64) fsop.Lock {
		return fsop.Lock{Client: 1, Owner: 1, Type: fsop.Exclusive, First: 2 * i, Last: 2 * i}
	}
	must(t, tree.of(ino).update(func(txn *Txn) error {
		var held []fsop.Lock
		for i := range uint64(fsop.MaxFileLocks - 1) {
			held = append(held, lock(i))
		}
		txn.putLocks(ino, 0, held)
		node, err := txn.inode(fsop.AttrKey(ino))
		node.Nlink = fsop.MaxLinks - 1
		txn.putInode(&node)
		return err
	}))
	for refusal, change := range map[error]func(i uint64) fsop.Change{
		syscall.EMLINK: func(i uint64) fsop.Change {
			return fsop.Change{Link: &fsop.Link{Ino: ino, Dir: ident.Root, Name: fmt.Sprint(i)}}
		},
		syscall.ENOLCK: func(i uint64) fsop.Change {
			return fsop.Change{SetLock: &fsop.SetLock{Ino: ino, Lock: lock(fsop.MaxFileLocks + i)}}
		},
	} {
		_, err := tree.do(change(0))
		must(t, err)
		if _, err := tree.do(change(1)); !errors.Is(err, refusal) {
			t.Errorf("past the limit: got %v, want %v", err, refusal)
		}
	}
}

// BenchmarkRecipeOfScatteredWrites times what a read or a flush does under the shard's lock.
func BenchmarkRecipeOfScatteredWrites(b *testing.B) {
	const writes = 100_000
	tree := newTree(b)
	ino := tree.create(ident.Root, "f", aFile)
	for i := range uint64(writes) {
		req := tree.request(fsop.Change{Write: &fsop.Write{Ino: ino, Offset: i * 7919 % writes * 40}})
		req.PayloadLength = 8
		_, err := tree.run(req)
		must(b, err)
	}
	for b.Loop() {
		if recipe, err := tree.shards[0].view().Recipe(ino, 0, 0, chunk.Size); err != nil || len(recipe.Spans) != writes {
			b.Fatalf("the recipe is wrong (%v)", err)
		}
	}
}
