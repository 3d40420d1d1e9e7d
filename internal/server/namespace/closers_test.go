package namespace

import (
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// closersAfterTwoCloses changes a file twice, and only then tells of the close that followed each change.
func closersAfterTwoCloses(t *testing.T) (closers [2]ident.Client) {
	tree := newTree(t)
	file := tree.create(ident.Root, "log", syscall.S_IFREG|0o644)
	var versions [2]ident.Pos
	for i := range versions {
		result, err := tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: file, Size: new(uint64(i + 1))}, WillClose: true})
		must(t, err)
		versions[i] = result.Attr.DataVersion
	}
	for i, version := range versions {
		must(t, tree.of(file).update(func(t *Txn) error { return t.MarkShort(1, fsop.FileVersions{{Ino: file, Version: version}}) }))
		node, _, err := get[inode](tree.of(file).state, inodeKey(file))
		must(t, err)
		closers[i] = node.Closer
	}
	return closers
}

func TestALateCloseLeavesAFileThatWasWrittenAgainOpen(t *testing.T) {
	if closers := closersAfterTwoCloses(t); closers != [2]ident.Client{1, 0} {
		t.Errorf("the file's closers after each close are %v", closers)
	}
	defer RuleLateClose.Omit()()
	if closers := closersAfterTwoCloses(t); closers[0] != 0 {
		t.Errorf("without the rule they are %v", closers)
	}
}
