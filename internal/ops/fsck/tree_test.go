package fsck

import (
	"slices"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestLoopsAndWrongParentsAreFound(t *testing.T) {
	c := &checker{tree: newTree(), steady: map[ident.Ino]sighting{}}
	for _, d := range []struct{ ino, in, parent ident.Ino }{
		{1, ident.Root, ident.Root}, {2, 1, 1}, {3, 4, 4}, {4, 3, 3}, {5, 4, 4}, {6, 1, 2},
	} {
		entry := fsop.Entry{Ino: d.ino, Type: syscall.S_IFDIR}
		c.tree.add(&audit.ShardReport{
			Names: []audit.Name{{Dir: d.in, Name: "d", Entry: entry}}, Claims: []audit.Claim{{Entry: entry, Names: 1, Parent: d.parent}},
		})
		c.steady[d.ino] = sighting{Sighting: audit.Sighting{Claim: audit.Claim{Entry: entry, Names: 1, Parent: d.parent}}}
	}
	suspects := c.tree.suspects()
	for _, ino := range suspects {
		c.judge(ino)
	}
	if !slices.Equal(suspects, []ident.Ino{3, 4, 6}) || len(c.findings) != 3 {
		t.Errorf("suspects %v give %+v", suspects, c.findings)
	}
}
