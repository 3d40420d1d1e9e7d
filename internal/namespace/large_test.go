package namespace

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// Readers see each record of such a truncation, and a crash may end it after any.
func TestTruncationOfManyRecordsShowsOnlyPrefixesOfTheFile(t *testing.T) {
	chunks := uint64(maxRecordKeys.Value() + 10)
	tree := newTree(t)
	ino, s := tree.create(ident.Root, "huge", aFile), tree.shards[0]
	must(t, s.update(func(txn *Txn) error {
		node, err := txn.inode(fsop.AttrKey(ino))
		node.Size, node.Allocated = chunks*chunk.Size, chunks*chunk.Size
		for index := range chunks {
			txn.put(chunkKey(ino, index), &chunkState{Born: 1, Version: 1, BaseVersion: 1, Length: chunk.Size})
		}
		txn.putInode(&node)
		return err
	}))
	req := tree.request(fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Size: new(uint64(5))}})
	for records, unfinished := 1, true; unfinished; records++ {
		must(t, s.update(func(txn *Txn) error {
			_, err := txn.Change(req)
			if unfinished = errors.Is(err, ErrUnfinished); unfinished {
				return nil
			}
			return err
		}))
		attr, err := s.view().Attr(ino)
		if must(t, err); attr.Allocated != attr.Size || unfinished != (records == 1) || !unfinished && attr.Size != 5 {
			t.Fatalf("after record %d the file has %d bytes, of which %d are not holes", records, attr.Size, attr.Allocated)
		}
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
