package namespace

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The rename learns that b/x is some file. That file then replaces a/x, so the two names seem to be one file.
func TestRenameDoesNotAnswerFromFactsOfDifferentMoments(t *testing.T) {
	for _, noReplace := range []bool{false, true} {
		tree := newTree(t)
		a, b := tree.create(ident.Root, "a", aDir), tree.create(ident.Root, "b", aDir)
		tree.create(a, "x", aFile)
		tree.create(b, "x", aFile)
		slow := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: a, Name: "x", NewDir: b, NewName: "x", NoReplace: noReplace}})
		_, err := tree.plan(slow)
		must(t, err)
		_, err = tree.do(fsop.Change{Rename: &fsop.Rename{Dir: b, Name: "x", NewDir: a, NewName: "x"}})
		must(t, err)
		if _, err := tree.run(slow); !errors.Is(err, ErrRaced) {
			t.Errorf("with NoReplace %v the rename gave %v", noReplace, err)
		}
	}
}

func TestDirectoryThatHasMovedAwayIsNotCalledFull(t *testing.T) {
	tree := newTree(t)
	a := tree.create(ident.Root, "a", aDir)
	dir := tree.create(a, "dir", aDir)
	tree.create(ident.Root, "source", aDir)
	for dir.Shard() != a.Shard() {
		_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: a, Name: "dir", IsDir: true}})
		must(t, err)
		tree.seq++
		dir = tree.create(a, "dir", aDir)
	}
	slow := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: ident.Root, Name: "source", NewDir: a, NewName: "dir"}})
	planned, err := tree.plan(slow)
	must(t, err)
	_, err = tree.do(fsop.Change{Rename: &fsop.Rename{Dir: a, Name: "dir", NewDir: a, NewName: "elsewhere"}})
	must(t, err)
	tree.create(dir, "file", syscall.S_IFREG)
	if _, err := tree.commit(slow, planned.Plan); !errors.Is(err, ErrRaced) {
		t.Errorf("the rename gave %v", err)
	}
}
