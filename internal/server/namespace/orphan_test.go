package namespace

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// silentUsers are silent, and may have every file open.
type silentUsers []ident.Client

func (silentUsers) HasNamed(ident.Client, ident.Ino) bool  { return false }
func (u silentUsers) SilentUsers(ident.Ino) []ident.Client { return u }
func (u silentUsers) Untold(ident.Ino) []ident.Client      { return nil }
func (u silentUsers) Silent(c ident.Client) bool           { return slices.Contains(u, c) }

// purgeRound purges as if all records so far had come of age.
func (s *testShard) purgeRound(users Users) {
	through := s.last
	for more := true; more; {
		must(s.t, s.update(func(t *Txn) (err error) {
			more, err = t.Purge(through, users)
			return err
		}))
	}
}

func (s *testShard) has(ino ident.Ino) bool {
	_, err := s.view().Attr(ino)
	return !errors.Is(err, syscall.ESTALE)
}

// removed makes an orphan that claims to hold so many bytes.
func (tree *testTree) removed(bytes uint64) ident.Ino {
	name := fmt.Sprint(tree.seq)
	ino := tree.create(ident.Root, name, aFile)
	_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: name}})
	must(tree.t, err)
	must(tree.t, tree.of(ino).update(func(t *Txn) error {
		node, err := t.inode(fsop.AttrKey(ino))
		node.Allocated = bytes
		t.putInode(&node)
		return err
	}))
	return ino
}

func TestAnOrphanStaysADayForASilentClient(t *testing.T) {
	tree := newTree(t)
	ino, s := tree.removed(0), tree.shards[0]
	for age := time.Duration(0); age < fsop.KeepSilentFor; age += fsop.KeepOpenFor {
		if s.purgeRound(silentUsers{7}); !s.has(ino) {
			t.Fatalf("it was purged after %v", age)
		}
	}
	if s.purgeRound(silentUsers{7}); s.has(ino) || s.summary().SilentBytes != 0 {
		t.Errorf("after a day it is there: %v; %d bytes are counted", s.has(ino), s.summary().SilentBytes)
	}
}

func TestOrphansOfSilentClientsKeepWithinTheirSpace(t *testing.T) {
	tree := newTree(t)
	s := tree.shards[0]
	large, last, over := tree.removed(leastSilentBytes-leastOrphanBytes), tree.removed(0), tree.removed(0)
	for range 3 {
		if s.purgeRound(silentUsers{7}); !s.has(large) || !s.has(last) || s.has(over) {
			t.Fatalf("kept: %v, %v and %v", s.has(large), s.has(last), s.has(over))
		}
	}
	if s.purgeRound(silentUsers{}); s.has(large) || s.has(last) || s.summary().SilentBytes != 0 {
		t.Errorf("with nobody silent, kept: %v and %v; %d bytes are counted", s.has(large), s.has(last), s.summary().SilentBytes)
	}
}

func TestAKeepRecordsOnlyOrphans(t *testing.T) {
	tree := newTree(t)
	s := tree.shards[0]
	purged := tree.removed(0)
	s.purgeRound(silentUsers{})
	tree.removed(0)
	named := tree.create(ident.Root, "named", aFile)
	before := s.last
	must(t, s.update(func(t *Txn) error {
		return t.Keep(1, []ident.Ino{purged, named, ident.NewIno(0, 1<<32), ident.NewIno(1, 1)})
	}))
	if s.last != before {
		t.Error("a record was written")
	}
}
