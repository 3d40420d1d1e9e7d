package namespace

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (tree *testTree) unnamed(dir ident.Ino) ident.Ino {
	result, err := tree.do(fsop.Change{Create: &fsop.Create{Dir: dir, Mode: aFile, Unnamed: true}})
	must(tree.t, err)
	if result.Attr.Nlink != 0 {
		tree.t.Fatalf("an unnamed file has %d links", result.Attr.Nlink)
	}
	return result.Attr.Ino
}

func TestAnUnnamedFileLastsWhileItIsKeptOrOnceItIsNamed(t *testing.T) {
	tree := newTree(t)
	dirs, _ := tree.linkedDirs()
	s := tree.shards[0]
	for _, dir := range dirs { // on several shards
		for _, silentRounds := range []int{0, 2} {
			ino := tree.unnamed(ident.Root)
			link := func(name string) error {
				_, err := tree.do(fsop.Change{Link: &fsop.Link{Dir: dir, Name: name, Ino: ino}})
				return err
			}
			for range silentRounds {
				s.purgeRound(silentUsers{7})
			}
			if findings := auditOf(0, s.state).Findings; len(findings) > 0 {
				t.Fatal(findings)
			}
			must(t, link("named"))
			s.purgeRound(silentUsers{})
			if attr, err := s.view().Attr(ino); err != nil || attr.Nlink != 1 || s.summary().Orphans != 0 || s.summary().SilentBytes != 0 {
				t.Fatalf("once named it is %+v, %v, and the shard counts %+v", attr, err, s.summary())
			}
			if findings := auditOf(0, s.state).Findings; len(findings) > 0 {
				t.Fatal(findings)
			}
			_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: dir, Name: "named"}})
			must(t, err)
			if err := link("again"); !errors.Is(err, syscall.ENOENT) {
				t.Fatalf("naming it after its removal gave %v", err)
			}
		}
	}
	ino := tree.unnamed(ident.Root)
	if s.purgeRound(silentUsers{}); s.has(ino) || s.summary().Orphans != 0 {
		t.Errorf("a file that nobody keeps is left, and the shard counts %+v", s.summary())
	}
}

func TestAnUnnamedFileNeedsAWritableDirectory(t *testing.T) {
	tree := newTree(t)
	dir, file := tree.create(ident.Root, "d", syscall.S_IFDIR|0o755), tree.create(ident.Root, "f", aFile)
	for want, op := range map[syscall.Errno]fsop.Create{
		syscall.EACCES:  {Dir: dir, Mode: aFile},
		syscall.ENOTDIR: {Dir: file, Mode: aFile},
		syscall.EINVAL:  {Dir: ident.Root, Mode: aDir},
	} {
		op.Unnamed = true
		if _, err := tree.do(fsop.Change{User: fsop.User{UID: 7, GID: 7}, Create: &op}); !errors.Is(err, want) {
			t.Errorf("%+v gave %v, want %v", op, err, want)
		}
	}
}
