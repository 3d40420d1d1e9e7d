package mount_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// inodeKind is what a test of the timeouts of attributes works on.
type inodeKind struct {
	isDir   bool
	omitted []*rule.Rule
}

// timedFile is a file whose attributes get a timeout as a folder's do. Its races are the easiest to stage.
var timedFile = inodeKind{omitted: []*rule.Rule{mount.RuleUntimedAttrs}}

// forEachKind runs a test on that, and on both kinds of inode as the product treats them.
func forEachKind(t *testing.T, test func(*testing.T, inodeKind)) {
	t.Parallel()
	for name, kind := range map[string]inodeKind{"file": {}, "folder": {isDir: true}, "timed file": timedFile} {
		t.Run(name, func(t *testing.T) { test(t, kind) })
	}
}

func (k inodeKind) without(more ...*rule.Rule) []*rule.Rule { return append(more, k.omitted...) }

func (k inodeKind) make(in folder, name string) {
	if k.isDir {
		in.mkdirs(name)
	} else {
		in.write(name, "")
	}
}
