package namespace

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

func (tree *testTree) doAsOldest(c fsop.Change, payload int) error {
	req := tree.request(c)
	req.CallerLevel, req.PayloadLength = level.Oldest, payload
	_, err := tree.run(req)
	return err
}

func TestTheOldestClientMakesNothingThatInheritsAnACL(t *testing.T) {
	tree := newTree(t)
	tree.raise()
	show := tree.create(ident.Root, "show", aDir)
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x00\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	_, err := tree.do(fsop.Change{SetXattr: &fsop.SetXattr{Ino: show, Xattr: fsop.Xattr{Name: fsop.DefaultACLName, Value: []byte(acl)}}})
	must(t, err)
	for _, mode := range []uint32{aFile, aDir, syscall.S_IFIFO} {
		if err := tree.doAsOldest(fsop.Change{Create: &fsop.Create{Dir: show, Name: "new", Mode: mode}}, 0); !errors.Is(err, syscall.EACCES) {
			t.Errorf("making mode %o gives %v", mode, err)
		}
	}
	must(t, tree.doAsOldest(fsop.Change{Create: &fsop.Create{Dir: ident.Root, Name: "new", Mode: aFile}}, 0))
}

func TestTheOldestClientsTemporaryFileMustFitAndKeepsNoRoom(t *testing.T) {
	x := beginAdoption(t)
	x.finish()
	const named = 5000 // What it had with a name needs no room.
	must(t, x.doAsOldest(fsop.Change{Write: &fsop.Write{Ino: x.file}}, named))
	_, err := x.do(fsop.Change{Remove: &fsop.Remove{Dir: x.b, Name: "file"}})
	must(t, err)
	must(t, x.of(x.file).update(func(t *Txn) error {
		t.editAccount(x.id, func(a *account) { a.Metered, a.Allowed = true, project.Usage{Bytes: 2500, Files: 10} })
		return nil
	}))
	for i := range uint64(3) {
		err := x.doAsOldest(fsop.Change{Write: &fsop.Write{Ino: x.file, Offset: named + 1000*i}}, 1000)
		if _, over := errors.AsType[*OverAllowanceError](err); over != (i == 2) || !over && err != nil {
			t.Errorf("write %d gives %v", i, err)
		}
	}
	if a, _, err := get[account](x.of(x.file).state, accountKey(x.id)); err != nil || a.Used.Bytes != 0 {
		t.Errorf("the account is %+v: %v", a, err)
	}
}
