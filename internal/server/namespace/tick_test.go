package namespace

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A client answers such changes itself, so it must never be wrong about the rules in this package.
func TestWhatAClientTakesForAChangeOfNothingIsOne(t *testing.T) {
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	id := func() uint32 { return random.Uint32N(2) }
	maybe := func(value uint32) *uint32 { return []*uint32{nil, &value}[random.IntN(2)] }
	mode := func() uint32 { return []uint32{0o644, 0o444, 0o4755, 0o2755, 0o2644, 0o1777}[random.IntN(6)] }
	for range 10_000 {
		tree := newTree(t)
		ino := tree.create(ident.Root, "x", []uint32{syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFIFO}[random.IntN(3)])
		before, err := tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: ino, Mode: new(mode()), UID: new(id()), GID: new(id())}})
		must(t, err)
		user := fsop.User{UID: id(), GID: id(), Limited: id() == 0, Checked: id() == 0}
		if id() == 0 {
			user = user.Squashed()
		}
		op := fsop.SetAttr{Ino: ino, Mode: maybe([]uint32{mode(), before.Attr.Mode}[id()]), UID: maybe(id()), GID: maybe(id())}
		if !op.LeavesAlone(&before.Attr, &user) {
			continue
		}
		spared++
		after, err := tree.do(fsop.Change{User: user, SetAttr: &op})
		if after.Attr.Ctime, after.Attr.Version = before.Attr.Ctime, before.Attr.Version; err != nil || after.Attr != before.Attr {
			t.Fatalf("%+v has turned %+v into %+v: %v", user, before.Attr, after.Attr, err)
		}
	}
	if spared < 300 {
		t.Errorf("only %d changes were taken for none", spared)
	}
}
